"""A rollout with a bake of five minutes is running when the controllers are lost. The backup's file has no bake, so `keep` makes it a success at once.
Right: it goes on baking, or waits for an operator. The control takes the backup after the file with the bake."""
import time

from harness.operations import backup, expect, fleet, history, restore, service, ship
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet(), apply(service()), ship('b1'), backup(), apply(service(bake='5m'))
    if CONTROL:
        backup()
    ship('b2', '--detach'), expect('b2', ended=False)
    restore(), show('keep'), time.sleep(10), show('history', 'web')
    return history()[0].get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED'


main(scenario)
