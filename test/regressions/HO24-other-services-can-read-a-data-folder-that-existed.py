"""An absolute run.data is an empty folder that exists already, as a mount point does. It is handed over with its mode 0755, and any other service can read Redis's files.
Right: the folder is closed to other services, as one that the host makes is, or the start is refused."""
import os

from harness.hosts import HOST, QUICK, ask, disk, main, redis_service, ship, small_fleet
from harness.rig import CONTROL, apply, get, run, until, web, web_service


def scenario():
    os.umask(0o022)
    data = os.path.abspath('srv/db') if CONTROL else disk('srv/db')
    small_fleet()
    web('build', handle=f'''
        if self.path == "/read": return self.say(200, subprocess.getoutput("cat {data}/appendonlydir/*.aof"))''')
    apply(web_service(QUICK))
    ship('web', '1')
    apply(redis_service(data))
    ship('db', '1', '--detach')
    if not until(lambda: ask('SET order-17 paid'), 30):
        return False
    print(run('ls', '-ld', data)[1], '\nweb reads:', found := get(HOST, '/read')[1].split())
    return 'order-17' in found


main(scenario)
