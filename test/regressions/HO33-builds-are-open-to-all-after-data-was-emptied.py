"""--data is emptied under a running agent, and the host recovers. Its folder of builds is made anew with the mode 0755, so each service can read every other's build.
Right: builds stay closed to other services."""
import os, time

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CONTROL, apply, get, need, run, web, web_service


def scenario():
    os.umask(0o022)
    small_fleet()
    web('build', handle=f'''
        if self.path == "/read": return self.say(200, subprocess.getoutput("cat {os.getcwd()}/h1/data/builds/*/tree/version"))''')
    apply(web_service(QUICK))
    apply(web_service(QUICK).replace('name: web', 'name: other').replace('8080', '9090'))
    ship('web', 'private-1')
    ship('other', '1')
    if not CONTROL:
        run('find', 'h1/data/', '-mindepth', '1', '-delete')
        time.sleep(12)
    ship('web', 'private-2')
    status, found, _ = get(HOST, '/read', port=9090, timeout=15)
    need(status == 200, 'the other service does not serve')
    print(run('ls', '-ld', 'h1/data/builds')[1], '\nThe other service reads:', found)
    return 'private' in found


main(scenario)
