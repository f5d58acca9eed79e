"""--identity is a mount point, and --volumes is a disk for databases. A service without data writes ~/app.log. After a reboot that disk is missing,
and the service stays down. Right: it needs no such disk, as in the control, where --identity is no mount point."""
import os, time

from harness.hosts import HOST, QUICK, disk, main, ship, shut_down_host, small_fleet, start
from harness.rig import CONTROL, apply, get, must, show, until, web, web_service, with_home


def scenario():
    with_home('scratch')
    os.makedirs('h1/identity'), os.mkdir('volumes'), must('mount', '-t', 'tmpfs', '-o', 'mode=755', 'disk', 'volumes')
    if not CONTROL:
        disk('h1/identity')
    small_fleet('--volumes', 'volumes')
    web('build', before='open(os.environ["HOME"] + "/app.log", "a").write("started")', handle='if self.path == "/home": return self.say(200, os.environ["HOME"])')
    apply(web_service(QUICK)), ship('web', '1'), time.sleep(3), print(get(HOST, '/home')[1])
    shut_down_host(), must('umount', 'volumes'), start('h1')
    back = until(lambda: get(HOST)[0] == 200, 30)
    show('status')
    return not back


main(scenario)
