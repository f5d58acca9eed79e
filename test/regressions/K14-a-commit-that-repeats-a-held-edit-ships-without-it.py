"""A commit makes the same edit as a held one, on a branch that is merged later. It is called live, and the hosts lack that edit.
It must ship whole, or wait. CASE=in_order: `in_order` is applied after a migration was seen, and later commits overtake that."""
from harness.rig import CASE, CONTROL, apply, git, main, until
from harness.trains import begin, commit, ever, freeze, hold, land, merge_branch, service, stage, tell, thaw


def scenario():
    first = begin(hold=True, in_order=['app/f/schema'] if CASE and CONTROL else None)
    freeze()
    risky = land('risky', risky=1, **({} if CONTROL and not CASE else {'schema': 1}))
    if CASE:
        apply(service(hold=True, in_order=['app/f/schema']))
    hold(risky)
    thaw()
    if CASE:
        code = land('code', code=1)
    else:
        code, _ = merge_branch(lambda: (git('reset', '-q', '--hard', first), commit('code, with its schema', code=1, schema=1)))
    until(lambda: stage(code) == 'live', 15)
    tell(code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
