"""A web program without run.data has a tool's settings file in its home. It hangs, and its host never starts another.
Right: it is replaced, as before. The control has no such file. CASE=log: it also keeps a log there."""
import time

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, get, show, until, web, web_service, with_home


def scenario():
    with_home('scratch')
    small_fleet()
    web('build', before='import ctypes; signal.signal(signal.SIGTERM, lambda *_: os._exit(0))\n'
        + ('' if CONTROL else 'open(os.environ["HOME"] + "/.toolrc", "w").write("colour = yes")'),
        handle=('open(os.environ["HOME"] + "/log", "a").write(self.path)\n' if CASE == 'log' and not CONTROL else '')
        + 'while self.path == "/hang": ctypes.PyDLL(None).pause()')
    apply(web_service(QUICK))
    ship('web', '1')
    get(HOST, '/hang')
    began = time.time()
    back = until(lambda: get(HOST)[0] == 200, 150)
    print('It is back' if back else 'It is still down', f'after {time.time() - began:.0f} s')
    show('status')
    return not back


main(scenario)
