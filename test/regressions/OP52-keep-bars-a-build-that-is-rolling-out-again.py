"""After the backup a build is rolled back, freed by `unbar`, and shipped again. It is baking on every host when the controllers are lost.
`keep` bars it again. Right: it ends the rollout without a bar, so the build can be shipped again. The control never rolls the build back."""
import time

from harness.operations import backup, ever, expect, fleet, history, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service()), ship('b1'), backup()
    if not CONTROL:
        ship('b2')
        second = history()[0]['release']['build']
        must_fw('rollback', 'web', '--reason', 'suspect'), expect('b1'), must_fw('unbar', 'web', second, '--reason', 'it was the database')
    apply(service(bake='5m')), ship('b2', '--detach'), expect('b2', ended=False)
    restore(), show('keep', '--thaw'), time.sleep(12), show('history', 'web')
    tell('after keep')
    return show('ship', 'b2', '-s', 'web', '--detach', '--despite-freeze')[0] != 0 or not ever('b2', 30)


main(scenario)
