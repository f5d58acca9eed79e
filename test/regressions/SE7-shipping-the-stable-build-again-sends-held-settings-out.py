"""Settings are held for the next build. A repeated `ship` of the build that already runs starts that old build with them.
Right: what is held waits for another build."""
from harness.operations import fleet, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    secret('old'), apply(service('A: old, PW: {secret: PW}')), ship('b1')
    print(apply(service('A: held, PW: {secret: PW}'), '--hold'))
    if not CONTROL:
        show('ship', 'b1', '-s', 'web')
    settle(5)
    return any('held' in text for text in tell('at the end'))


main(scenario)
