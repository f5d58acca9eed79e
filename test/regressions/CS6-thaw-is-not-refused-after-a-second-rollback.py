"""The newest commit is rolled back, and an unrelated one is merged during the freeze. The fault turns out to be older, so the commit before is rolled back too. A plain `thaw`
is then accepted, although nothing has been merged, held or reverted since, and that commit returns to every host. Right: the thaw is refused, as it is after a single rollback.
CASE=to gives the second rollback with --to. CONTROL=1 undoes both commits with one rollback, after the same merge.
"""
from harness.rig import CASE, CONTROL, main, need, until
from harness.trains import all_serve, begin, built, land, live, order, refused, served, tell, where


def scenario():
    first = begin()
    bad = live(land('the fault', fault=1))
    last = live(land('an innocent change', innocent=1))
    rollouts = {commit: where(commit)['commit']['shipped_in'] for commit in (first, bad, last)}
    order(*['freeze', 'web'] if CONTROL else ['rollback', 'web'], '-m', 'errors')
    other = land('an unrelated change', unrelated=1)
    built(other)
    order('rollback', 'web', '-m', 'still errors', *['--to', rollouts[first]] if CONTROL or CASE == 'to' else ['--rollout', rollouts[bad]])
    need(until(lambda: (files := served()) and 'fault' not in files, 30), 'the hosts did not go back')
    if refused('thaw', 'web'):
        return False
    again = all_serve('fault')
    tell(bad)
    return bool(again)


main(scenario)
