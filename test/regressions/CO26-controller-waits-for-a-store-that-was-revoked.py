"""One of three stores is revoked, as the runbook says for a stolen key. After its next reboot a single controller waits for ever for that store, which is up, and which it has itself shut out.
Right: a revoked store is no witness, like a retired one."""
from harness.network import play
from harness.rig import CONTROL, until


def scenario(f):
    f.apply()
    f.do('hosts', 'retire' if CONTROL else 'revoke', 's3', '--reason', 'stolen')
    f.settle('v1')
    f.fw('doctor', lines=30)
    f.reboot('c1')
    back = until(f.leader, 30)
    f.fw('controllers')
    return not back


play(scenario, controllers=1, stores=3, hosts=1)
