"""A bad build is live. A wrong password is rolling out in a single wave, and no program has started with it, when an operator rolls the build back.
The password becomes part of the stable release, `set --secret` says that it has succeeded, and no host can start the earlier build.
Right: the password is rejected, and hosts go back, as in the control, in which the rollback comes after the verdict."""
import subprocess
import time

from harness.rig import BINARY, CONTROL, main, need, show, until, write
from harness.tracks import PROGRAM, everywhere, history, idle, start
from harness.trains import land, live, order, tell


def scenario() -> bool:
    start(secret='old', run={'env': {'PW': {'secret': 'pw'}}})
    write('src/app/app.py', PROGRAM.replace(": os._exit(1)\ntime.sleep(float", ": time.sleep(5), os._exit(1)\ntime.sleep(float"))
    live(land('try the password for some seconds'))
    live(land('bad', bad=1))
    bad = history()[0]['id']
    write('password', 'wrong')
    setting = subprocess.Popen([BINARY, 'set', 'web', '--secret', 'pw'], stdin=open('password'), stdout=open('set.log', 'w'), stderr=subprocess.STDOUT)
    need(until(lambda: history()[0]['id'] != bad, 20), 'the password did not begin to roll out')
    idle() if CONTROL else time.sleep(2)
    order('rollback', 'web', '--rollout', bad, '--reason', 'it corrupts orders')
    back = until(lambda: everywhere('bad') == [None] * 3 and everywhere('base') == ['1'] * 3, 60)
    tell(), show('history', 'web'), show('status', 'web', lines=30)
    print(open('set.log').read(), 'set has exited with', setting.poll(), '; hosts have', everywhere('base'), everywhere('bad'), everywhere('PW'))
    return not back or setting.poll() == 0


main(scenario)
