"""An operator has moved a home to a larger disk, into a folder that a team shares, and left a link. The next start sets that folder's mode to 0711, so
that the team can no longer write or list there. Right: it keeps its mode, as in the control, where the home is not moved."""
import os, time

from harness.hosts import HOST, QUICK, ledger, main, put, ship, shut_down_host, small_fleet, start, words
from harness.rig import CONTROL, apply, get, web, web_service, with_home


def scenario():
    with_home('data')
    small_fleet(), web('build', handle=ledger('HOME'))
    os.mkdir('big'), os.chmod('big', 0o1777)
    apply(web_service(QUICK)), ship('web', '1')
    home = os.path.dirname(get(HOST, '/file')[1])
    shut_down_host()
    if not CONTROL:
        os.rename(home, 'big/web'), os.symlink(os.path.abspath('big/web'), home)
    start('h1')
    put('one'), words('after the move'), time.sleep(2)
    print('The folder has the mode', oct(os.stat('big').st_mode), os.listdir('big'))
    return os.stat('big').st_mode & 0o7777 != 0o1777


main(scenario)
