"""A stolen relay is revoked, and the keys are rotated. `keys retire` is refused for good, for want of that relay. The control retires the relay instead.
CASE=repeat: a `keys retire` that has run is repeated under its key after a later rotation, and exits with 4."""
import time

from harness.network_trains import need, play, told, until
from harness.rig import CASE, CONTROL


def scenario(f):
    if CASE == 'repeat':
        f.must('keys', 'rotate'), time.sleep(10)
        need(until(lambda: f.cli('keys', 'retire', '--key', 'once')[0] == 0, 30, 1), 'the keys were not retired')
        if not CONTROL:
            f.must('keys', 'rotate')
        return told(f, 'keys', 'retire', '--key', 'once') != 0
    f.must('hosts', 'retire' if CONTROL else 'revoke', 'r2', '--reason', 'stolen')
    f.must('keys', 'rotate'), time.sleep(25)
    return told(f, 'keys', 'retire') != 0


play(scenario, hosts=1)
