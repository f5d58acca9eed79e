"""A service without data has a drain of 2 minutes, and finishes its requests after the signal. A stop-first switch resets a POST of 40 s
after 30 s, although the http front knows it to be under way. CASE=data gives the service run.data. The control is start-first.
Right: a request that ends within half of the drain is answered."""
import threading, time

from harness.hosts import HOST, QUICK, main, read, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, run, web, web_service, write


def scenario():
    small_fleet()
    web('build', before='''
        import threading
        busy = threading.Lock()
        def finish(*_):
            with busy: os._exit(0)
        signal.signal(signal.SIGTERM, finish)''', handle='''
        if self.path == '/report':
            with busy: return time.sleep(40) or self.say(200, 'the report')''')
    write('build/app.py', read('build/app.py').replace('import socketserver;', 'H.do_POST = H.do_GET; import socketserver;'))
    apply(web_service(QUICK, ', drain: 2m' + ('' if CONTROL else ', replace: stop-first' + (', data: db' if CASE == 'data' else ''))))
    ship('web', '1')
    threading.Timer(1, lambda: ship('web', '2')).start()
    began, answer = time.time(), run('curl', '-sS', '-d', 'x', '-w', ' %{http_code}', f'http://{HOST}:8080/report')[1]
    print(f'After {time.time() - began:.0f} s:', answer)
    return answer != 'the report 200'


main(scenario)
