"""A commit that came in a merge is held, reverted by its own id, and landed again with a correction. The hosts get only the correction.
`where` calls the new commit live, so they must have all of it, as they do if the first was pushed by itself."""
from harness.rig import CONTROL, main, until
from harness.trains import begin, commit, freeze, land, live, merge_branch, push, reaches, refused, revert, seen, served, stage, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    fill = lambda: commit('feature', feature=1)
    feature = fill() if CONTROL else merge_branch(fill)[1]
    seen(push())
    if refused('hold', feature, '--reason', 'not yet'):
        return False
    thaw()
    revert(feature)
    live(push())
    reaches(feature, 'reverted')
    again = land('feature, corrected', feature=1, correction=1)
    until(lambda: stage(again) == 'live', 30)
    tell(feature, again)
    return stage(again) == 'live' and 'feature' not in served()


main(scenario)
