"""An admin's token expires in an idle fleet. The controllers are then restarted one at a time, which sets the fleet's clock back to the last entry, and the token works.
Right: it stays expired, since some controller was up throughout."""
import signal, time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    token = f.must('', 'CreateToken', role='ROLE_ADMIN', name='late', ttlMs=15000)['token']
    time.sleep(40)
    for c in [] if CONTROL else reversed(f.roles()):
        f.kill(c, how=signal.SIGTERM), f.start(c), f.rejoined(c)
    code, text = f.fw('login', 'late', '--token', token, identity='keys/late', lines=0)
    say('40 s after a token for 15 s was made, `login` says:', text)
    return code == 0


play(scenario, hosts=1)
