"""`set --secret` follows a wrong password. A colleague sets another one before the first has failed. The first command then says that its own version
has succeeded on the hosts, and exits with 0, although no program ever ran with it. Right: it exits with 3, as in the control, in which nobody sets another."""
import subprocess

from harness.rig import BINARY, CONTROL, main, must_fw, need, show, until, write
from harness.tracks import history, start


def scenario() -> bool:
    start(secret='old', files={'sleep': 1}, run={'env': {'PW': {'secret': 'pw'}}})
    write('password', 'wrong')
    before = history()[0]['id']
    setting = subprocess.Popen([BINARY, 'set', 'web', '--secret', 'pw'], stdin=open('password'), stdout=open('set.log', 'w'), stderr=subprocess.STDOUT)
    need(until(lambda: history()[0]['id'] != before, 20), 'the password did not begin to roll out')
    if not CONTROL:
        must_fw('secret', 'set', 'web', 'pw', input='another')
    need(until(lambda: setting.poll() is not None, 60), 'the command did not end')
    print(open('set.log').read(), 'set has exited with', setting.poll())
    show('history', 'web')
    return setting.poll() == 0


main(scenario)
