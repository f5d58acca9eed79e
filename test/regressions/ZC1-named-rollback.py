"""CO200 with an order that names its target. Build b2 is bad. An operator runs `rollback --rollout`, and the controllers are killed while it waits for permits. It exits with 5. A colleague ships
the fix b3, and the operator repeats the order with its key, as told. That bars the fix, and returns every host to b2.
With CASE=kill or CASE=pause only the leader fails, b3 is shipped meanwhile, and the command line repeats the order by itself. Those are races.
Right: the rollback undoes b2 or is refused, and never bars a build that was shipped after it was given."""
import json, os, signal, subprocess, time

from harness.operations import CONTROLLERS, build, fleet, leader, operator, pids, service, ship, start, tell
from harness.rig import BINARY, CASE, CONTROL, apply, fw, main, must_fw, need, show, until

ORDER = ['rollback', 'web', '--reason', 'b2 is bad', '--key', 'undo-b2']


def strike(names, how):
    for pid in [pid for name in names for pid in pids(name)] * (not CONTROL):
        os.kill(pid, how)


def scenario():
    fleet(), apply(service()), ship('b1'), build('b3')
    colleague, first = operator('colleague', 'deploy'), leader()
    ship('b2')
    ORDER.extend(['--rollout', json.loads(must_fw('history', 'web', '--json'))['rollouts'][0]['id']])
    rollback = subprocess.Popen([BINARY, *ORDER])
    time.sleep(0.3)
    if CASE:
        shipping = subprocess.Popen([BINARY, 'ship', 'b3', '-s', 'web', *colleague])
        time.sleep(0.6), strike([first], signal.SIGKILL if CASE == 'kill' else signal.SIGSTOP)
        print('rollback exits with', rollback.wait(90), 'and ship with', shipping.wait(90))
    else:
        strike(CONTROLLERS, signal.SIGKILL)
        need(rollback.wait(120) == (0 if CONTROL else 5), f"the rollback exited with {rollback.returncode}")
        if not CONTROL:
            start(*CONTROLLERS), until(lambda: fw('history')[0] == 0, 60)
        ship('b3', *colleague), show(*ORDER)
    time.sleep(5), show('history', 'web')
    return 'b2' in tell('in the end') and 'barred' in show('ship', 'b3', '-s', 'web')[1]


main(scenario)
