"""A live commit has been amended, and the second stage still runs the old one. A commit that never built is then taken off by a force push.
The fleet says that this lacks live commits, never drops it, and keeps an approved release at its gate. The control amends nothing."""
import time

from harness.rig import CONTROL, apply, git, main, show
from harness.trains import all_serve, begin, commit, land, live, order, push, reaches, seen, service, tell, two_stages, where


def scenario():
    begin()
    live(land('second', second=1))
    apply(service(more=two_stages(approval=True)))
    if not CONTROL:
        git('reset', '-q', '--hard', 'HEAD~')
    commit('second', second=1, better=1)
    reaches(seen(push()), 'at_gate')
    broken = reaches(land('broken', broken=1), 'failed', 'held')
    git('reset', '-q', '--hard', 'HEAD~'), push(), time.sleep(3)
    order('approve', 'web')
    arrived = all_serve('better', 50)
    show('status', 'web', lines=30), tell(broken)
    return not arrived and not where(broken)['commit'].get('dropped')


main(scenario)
