"""Two hotfixes are live, the second on top of the first. `rollback --to` undoes the first, which takes the second off the hosts too. Nothing says so, and after
the thaw commits ship without the second. Right: it stays open, as in the control, in which the bad change beneath it is an ordinary commit."""
from harness.rig import CONTROL, main, need, show, until
from harness.tracks import branch, everywhere, history, start
from harness.trains import all_serve, land, live, order, revert, push, seen, tell


def scenario() -> bool:
    start()
    good = history()[0]['id']
    if CONTROL:
        beneath = live(land('bad', bad=1))
    else:
        beneath = branch('hasty', bad=1)
        order('hotfix', 'web', 'hasty')
    branch('security', beneath, fix=1)
    order('hotfix', 'web', 'security')
    need(all_serve('fix'), 'the second hotfix did not arrive')
    order('rollback', 'web', '--to', good, '--reason', 'it corrupts orders')
    need(until(lambda: everywhere('bad') == [None] * 3, 30), 'the hosts did not go back')
    show('status', 'web', lines=30)
    if CONTROL:
        revert(beneath), seen(push())
    order('thaw', 'web')
    land('something else', other=1)
    shipped = all_serve('other', 20)
    tell(), show('status', 'web', lines=30)
    return bool(shipped) and not any(everywhere('fix'))


main(scenario)
