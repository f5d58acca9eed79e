"""With drain: 10m a download of 40 s is under way. Four quick ships follow, and its program is killed 5 s after the fourth.
Right: a request that needs under half of the stated drain is answered."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CONTROL, apply, get, show, web, web_service


def scenario():
    small_fleet()
    web('build', handle='''
        if self.path == "/report":
            self.send_response(200); self.send_header("Content-Length", 40); self.end_headers()
            for _ in range(40): self.wfile.write(b"."); time.sleep(1)
            return''', before='''
        import threading
        def finish():
            while threading.active_count() > 2: time.sleep(0.1)
            os._exit(0)
        signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=finish).start())''')
    apply(web_service(QUICK, ', drain: 10m'))
    ship('web', '1')
    requests, pool = [], ThreadPoolExecutor(9)
    for version in '234' if CONTROL else '2345':
        requests.append(pool.submit(get, HOST, '/report', timeout=60))
        time.sleep(0.3)
        ship('web', version)
    print(answers := [request.result()[:2] for request in requests])
    show('status')
    return any(status != 200 for status, _ in answers)


main(scenario)
