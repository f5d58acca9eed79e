"""With drain: 10m and the http front, a job of 60 s is under way on a named tcp port. Four quick ships follow, and its program is killed.
Right: work within the drain is not cut. The control has three ships."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.hosts import QUICK, ask, main, ship, site, small_fleet
from harness.rig import CONTROL, apply, web_service


def scenario():
    small_fleet()
    site('''
        import socket, threading
        busy, jobs = threading.Lock(), socket.create_server(('127.0.0.1', int(os.environ['PORT_JOBS'])))
        def work():
            while client := jobs.accept()[0]:
                with client:
                    if client.recv(9):
                        with busy: time.sleep(60); client.sendall(b'done')
        threading.Thread(target=work, daemon=True).start()
        def finish(*_):
            with busy: os._exit(0)
        signal.signal(signal.SIGTERM, finish)''')
    apply(web_service(QUICK, ', drain: 10m, ports: {jobs: {listen: ":9000"}}'))
    ship('web', '1')
    jobs, pool = [], ThreadPoolExecutor(9)
    for version in '234' if CONTROL else '2345':
        jobs.append(pool.submit(ask, 'go', 9000, 90))
        time.sleep(0.3)
        ship('web', version)
    print(answers := [job.result() for job in jobs])
    return any(answer != 'done' for answer in answers)


main(scenario)
