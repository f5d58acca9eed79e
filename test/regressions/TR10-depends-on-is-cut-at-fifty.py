"""A merge brings a stack of 52 commits, each with `Depends-On` the one before. The first needs a held commit, and the merge ships without that.
It must wait, as a stack of 40 does."""
from harness.rig import CONTROL, main
from harness.trains import begin, commit, ever, freeze, head, hold, land, live, merge_branch, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    schema = land('schema', schema=1)
    hold(schema)
    thaw()
    stack, _ = merge_branch(lambda: [commit(f'step {i}\n\nDepends-On: {head()}', code=i) for i in range(40 if CONTROL else 52)])
    live(land('other', other=1))
    tell(schema)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
