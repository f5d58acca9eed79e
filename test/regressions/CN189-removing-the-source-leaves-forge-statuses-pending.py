"""A commit waits, with a pending status, when the service's `source` is removed. `where` says `dropped`, and the forge says "Built, and waiting for
its turn" for good. The control changes the branch instead, and the status ends."""
from harness.builds import COPY, service, stage
from harness.connectors import github
from harness.rig import CONTROL, apply, await_live, git, main, merge, must_fw, need, repository, show, start_fleet, until, web


def scenario():
    start_fleet()
    source = {'repository': repository(), 'build': COPY, 'output': 'out'}
    source['forge'], statuses = github()
    web('src', '1')
    first = merge('Begin')
    git('push', '-q', 'origin', 'main:release')
    apply(service(source=source))
    await_live(first)
    must_fw('freeze', 'web', '--reason', 'wait')
    web('src', '2')
    commit = merge('It waits')
    need(until(lambda: 'Built' in statuses.get(commit, {}).get('description', ''), 30), 'it got no status')
    apply(service(source=source | {'branch': 'release'}) if CONTROL else service())
    until(lambda: statuses[commit]['state'] != 'pending', 70)
    show('where', commit)
    print(statuses[commit])
    return stage(commit) == 'dropped' and statuses[commit]['state'] == 'pending'


main(scenario)
