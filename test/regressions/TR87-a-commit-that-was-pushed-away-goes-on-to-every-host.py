"""A commit is in its first wave when a force push takes it off the branch. `status` says that the repository no longer shows it, while
the commit goes on to every host, and stays. CASE=top pushes a commit on top of the earlier tip. The control has no force push."""
import time

from harness.rig import CASE, CONTROL, apply, git, main, need, show, until
from harness.trains import all_serve, begin, commit, ever, land, push, service, tell, where


def scenario():
    begin()
    apply(service(rollout={'waves': [33, 100], 'bake': '45s'}))
    bad = land('harmful', harm=1)
    need(until(lambda: ever(lambda files: 'harm' in files), 30), 'no wave opened')
    if not CONTROL:
        git('reset', '-q', '--hard', 'HEAD~')
    if CASE:
        commit('on top')
    push(accept=CASE), time.sleep(5)
    said = ' '.join(show('status', 'web', lines=30)[1].split())
    spread = all_serve('harm', 55)
    tell(bad)
    return bool(spread) and ('force push' in said or where(bad).get('commit', {}).get('dropped'))


main(scenario)
