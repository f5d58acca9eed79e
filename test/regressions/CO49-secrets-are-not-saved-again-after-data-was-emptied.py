"""--data is emptied under a running agent, and the host recovers, but does not write its secrets again. Its agent is restarted while the controller is down, and the program crashes. Nothing starts it.
Right: it restarts on its last good build. The mark of the folder's format is spared, since HO6 would hide this."""
import os, shutil, time

from harness.hosts import HOST, QUICK, main, ship, shut_down_host, small_fleet, start, stop
from harness.rig import CONTROL, apply, get, must, must_fw, until, web, web_service


def scenario():
    small_fleet()
    web('build')
    must_fw('secret', 'set', 'web', 'db', input='hunter2')
    apply(web_service(QUICK, ', env: {PASSWORD: {secret: db}}'))
    ship('web', '1')
    if not CONTROL:
        for name in os.listdir('h1/data'):
            shutil.rmtree(f'h1/data/{name}', ignore_errors=True)
        time.sleep(15)
    ship('web', '2')
    time.sleep(5)
    print('Secrets on the disk:', must('find', 'h1/data', '-path', '*/secrets/*') or 'none')
    stop('c1')
    shut_down_host()
    start('h1')
    serves = until(lambda: get(HOST)[0] == 200, 45)
    print('After the reboot it serves:', bool(serves))
    return not serves


main(scenario)
