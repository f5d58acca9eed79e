"""One commit ships after a backup. While the controllers are lost, a sound commit is merged, and then one that does not build.
After a restore and `keep --thaw`, the second is not reverted, and the first does not ship until somebody merges a fix.
Nothing was rolled back or rewritten. The control has no restore, and ships it within seconds."""
from harness.restores import begin, live, lose_controllers, push, restore, served
from harness.rig import CONTROL, main, must_fw, show, until


def scenario():
    begin(on_culprit='revert', revert_after='5s')
    must_fw('backup', 'backup')
    live(push('1b'))
    commands = None if CONTROL else lose_controllers()
    sound, broken = push('2'), push('3', 'broken')
    if not CONTROL:
        restore(commands)
    shipped = until(lambda: served() == ['2'] * 3, 60)
    show('where', sound), show('where', broken), show('status', 'web')
    return not shipped


main(scenario)
