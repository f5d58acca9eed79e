"""An order is repeated with its key by a colleague, or by a job that has a new name, and its reason differs, as one that quotes the time does.
It runs again: a second release is approved. CASE=ship: the old build is put over a newer one. Right: the first answer, or a refusal.
The control gives the same reason."""
import json, time

from harness.operations import TWO_STAGES, expect, fleet, operator, service, settle, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    other, again = operator('other'), 'job 41, try ' + ('1' if CONTROL else '2')
    if CASE == 'ship':
        apply(service()), ship('b1', '--key', 'job-41', '--reason', 'job 41, try 1'), ship('b2')
        show('ship', 'b1', '-s', 'web', '--key', 'job-41', '--reason', again, *other, lines=2)
        return tell('hosts serve') != ['b2'] * 3
    apply(service()), ship('b0'), apply(service(more=TWO_STAGES)), ship('b1')
    must_fw('approve', 'web', '--rollout', json.loads(must_fw('history', 'web', '--json'))['rollouts'][0]['id'], '--key', 'job-41', '--reason', 'job 41, try 1'), expect('b1')
    ship('b2')
    time.sleep(int(CASE or 0))
    show('approve', 'web', '--key', 'job-41', '--reason', again, *other), settle(3)
    return tell('hosts serve') == ['b2'] * 3


main(scenario)
