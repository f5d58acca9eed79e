"""After `delete`, a commit that was on its way shows "Rolling out" in the forge for good, although its rollout was rolled back.
Right: it gets a final status."""
from harness.builds import service
from harness.connectors import github
from harness.rig import CONTROL, apply, main, merge, need, repository, show, start_fleet, until, web


def scenario():
    hosts, origin = start_fleet(), repository()  # noqa: F841
    forge, statuses = github()
    web('src')
    first = merge('Begin')
    apply(service(source={'repository': origin, 'build': 'mkdir out; cp app.py version out/', 'output': 'out', 'forge': forge},
                  rollout={'waves': [100], 'bake': '10s'}))
    need(until(lambda: statuses.get(first, {}).get('description') == 'Rolling out', 60), 'the commit got no status')
    if not CONTROL:
        show('delete', 'web', '--reason', 'no longer needed')
    until(lambda: statuses[first]['state'] != 'pending', 40)
    print('the forge shows', statuses[first])
    return statuses[first]['state'] == 'pending'


main(scenario)
