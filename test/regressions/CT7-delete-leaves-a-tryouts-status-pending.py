"""A service is deleted during a tryout. Receivers get tryout.stopped, but the forge shows "Running on 1 host" for good.
Right: the status is ended, as those of commits are. CASE=source removes only the source. In the control the tryout is ended with --end."""
from harness.builds import service, serving
from harness.connectors import github
from harness.outside import commit, follow
from harness.rig import CASE, CONTROL, apply, await_live, git, main, merge, must_fw, need, repository, start_fleet, until, web


def scenario():
    hosts, origin = start_fleet(), repository()
    web('src', '1')
    first = merge('Begin')
    forge, statuses = github()
    follow(origin, forge=forge)
    await_live(first)
    git('checkout', '-q', '-b', 'change')
    web('src', 'change')
    tried = commit('A change')
    git('push', '-q', 'origin', 'change')
    must_fw('try', 'web', 'change', '--count', '1', '--detach')
    need(until(lambda: 'Running' in statuses.get(tried, {}).get('description', ''), 30), 'the tryout did not begin')
    if CONTROL:
        must_fw('try', 'web', '--end')
    elif CASE == 'source':
        apply(service())
    else:
        must_fw('delete', 'web', '-m', 'no longer needed')
    need(until(lambda: 'change' not in serving(hosts), 30), 'the tryout goes on')
    until(lambda: statuses[tried]['state'] != 'pending', 80)
    print('the forge shows', statuses[tried])
    return statuses[tried]['state'] == 'pending'


main(scenario)
