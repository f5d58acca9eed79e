"""A sound program exits once, on one host, three seconds after its start. Its rollout is rolled back. Right: it succeeds, as it does without that exit."""
import os

from harness.operations import build, fleet, service, ship
from harness.rig import CONTROL, apply, main, need, show

EXITS_ONCE = '''
    try: os.mkdir("/run/flags/exited"); signal.signal(signal.SIGALRM, lambda *_: os._exit(1)); signal.alarm(3)
    except FileExistsError: pass
'''


def scenario() -> bool:
    fleet(), os.chmod('/run/flags', 0o777)
    apply(service()), ship('b1')
    apply(service().replace('bake: 0s', 'bake: 6s, deadline: 60s'))
    code = show('ship', build('b2', before='' if CONTROL else EXITS_ONCE), '-s', 'web')[0]
    need(code in (0, 3), 'the rollout did not end')
    return code == 3


main(scenario)
