"""The only commit that the service knows is amended, and the new one is held. No later commit can be built, although `where` says that they ship.
They must ship, or `hold` must be refused, or `where` must say that they wait."""
from harness.rig import CONTROL, apply, git, main
from harness.trains import all_serve, commit, freeze, head, land, live, prepare, push, refused, service, tell, thaw, where


def scenario():
    prepare()
    commit('second', second=1)
    push()
    apply(service(hold=True))
    live(head())
    freeze()
    if not CONTROL:
        git('reset', '-q', '--soft', 'HEAD~')
    risky = land('risky', risky=1)
    if refused('hold', risky, '--reason', 'not yet'):
        return False
    thaw()
    fix = land('unrelated fix', fix=1)
    arrived = all_serve('fix', 25)
    tell(risky, fix)
    return not arrived and 'ship without it' in where(risky)['explanation']


main(scenario)
