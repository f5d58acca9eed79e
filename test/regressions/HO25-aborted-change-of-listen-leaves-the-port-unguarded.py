"""A change of `listen` does not get ready, and is aborted. The host now keeps the new port for the service and not the one in use, so another service can take that and get its clients.
Right: the serving program's ports stay claimed."""
import os, signal, time

from harness.hosts import HOST, QUICK, main, ship, small_fleet, stop, supervisor_of
from harness.rig import CONTROL, apply, fw, get, must_fw, need, until, web, web_service


def scenario():
    small_fleet()
    web('build', 'web', before='if os.environ.get("BROKEN"): print("stuck", flush=True); time.sleep(99)', handle=f'''
        if self.path == "/listen":
            import threading
            socketserver.TCPServer.allow_reuse_address = True
            try: threading.Thread(target=socketserver.TCPServer(({HOST!r}, 8080), H).serve_forever, daemon=True).start()
            except OSError as e: return self.say(200, str(e))''')
    apply(web_service(QUICK))
    ship('web', 'web')
    apply(web_service(QUICK).replace('name: web', 'name: other').replace('8080', '9090'))
    ship('other', 'other')
    apply(web_service(QUICK, ', env: {BROKEN: "yes"}').replace('8080', '8080' if CONTROL else '8081'))
    need(until(lambda: 'stuck' in fw('logs', 'program', 'web', 'h1')[1], 30), 'the change did not start')
    must_fw('abort', 'web', '--reason', 'test')
    time.sleep(5)
    need(get(HOST)[1] == 'web', 'web does not serve')
    stop('h1')
    os.kill(supervisor_of('web'), signal.SIGKILL)
    time.sleep(1)
    print('The other service listens on 8080:', get(HOST, '/listen', port=9090)[1])
    print('A client of web gets:', answer := get(HOST)[1])
    return answer == 'other'


main(scenario)
