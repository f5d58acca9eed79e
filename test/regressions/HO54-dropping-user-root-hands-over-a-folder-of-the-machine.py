"""A service runs as root, with a run.data that was root's and had others' files before it came. `user: root` is then taken out of its file.
All of root's files there pass to the service's user, and the folder is closed to everyone else. Right: a folder that others depend on is refused."""
import os

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import CONTROL, apply, get, must, run, until, web, web_service, write


def scenario():
    small_fleet()
    write('srv/other/key', 'private', 0o600)
    write('srv/site/index.html', 'public')
    data = f', replace: stop-first, data: {os.path.abspath("srv")}'
    web('build', handle='if self.path == "/key": return self.say(200, subprocess.getoutput("id -u; cat $DATA/other/key"))')
    apply(web_service(QUICK, data + ', user: root'))
    ship('web', '1')
    apply(web_service(QUICK, data + (', user: root, env: {A: b}' if CONTROL else '')))
    until(lambda: os.stat('srv').st_uid, 15)
    until(lambda: get(HOST)[0] == 200, 10)
    print(must('ls', '-lnd', 'srv', 'srv/other/key', 'srv/site/index.html'), '\nThe program reads:', get(HOST, '/key')[1].split())
    print('nobody reads:', run('setpriv', '--reuid', 'nobody', '--regid', 'nogroup', '--clear-groups', 'cat', 'srv/site/index.html')[1])
    return os.stat('srv/other/key').st_uid != 0


main(scenario)
