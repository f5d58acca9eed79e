"""One operator freezes a service under the last release. After the upgrade another freezes and thaws it, and so ends both freezes without a word.
Right: that needs --all. The control upgrades first."""
from harness.operations import operator, released_fleet, service, ship, upgrade_in_turn
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    released_fleet()
    apply(service()), ship('b1')
    other = operator('other')
    if CONTROL:
        upgrade_in_turn()
    must_fw('freeze', 'web', '--reason', 'a migration is running')
    if not CONTROL:
        upgrade_in_turn()
    must_fw('freeze', 'web', '--reason', 'for a moment', *other)
    return show('thaw', 'web', *other)[0] == 0


main(scenario)
