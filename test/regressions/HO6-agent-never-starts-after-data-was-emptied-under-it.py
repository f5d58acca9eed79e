"""--data is emptied while the agent runs, and the host recovers. At its next start the agent takes the folder for "format 1" and exits, so after a reboot nothing serves.
Right: the agent starts, and runs its programs."""
import os, time

from harness.hosts import HOST, QUICK, agent, main, nodes, ship, shut_down_host, small_fleet
from harness.rig import CONTROL, apply, get, run, show, until, web, web_service, write


def scenario():
    small_fleet()
    web('build')
    apply(web_service(QUICK))
    ship('web', '1')
    if not CONTROL:
        run('find', 'h1/data/', '-mindepth', '1', '-delete')
        time.sleep(12)
    write('build/version', '2')
    show('ship', 'build', '-s', 'web', '--detach')
    print('The host has recovered:', bool(until(lambda: get(HOST)[1] == '2', 30)), os.listdir('h1/data'))
    shut_down_host()
    agent()
    serves = until(lambda: get(HOST)[0] == 200, 20)
    print('After the reboot it serves:', bool(serves), '; the agent\'s exit code:', nodes['h1'][0].poll())
    return not serves


main(scenario)
