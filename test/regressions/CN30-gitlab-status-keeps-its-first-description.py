"""GitLab refuses to set "running" twice, and that refusal is taken for success. A commit that is held goes on showing "Built, and waiting for its turn".
Right: the status agrees with `where`."""
import json

from harness.builds import service
from harness.connectors import github
from harness.rig import CONTROL, apply, await_live, main, merge, mock, must_fw, need, repository, show, start_fleet, until, web


def scenario():
    hosts, origin = start_fleet(), repository()  # noqa: F841
    forge, statuses = github()

    def gitlab(method, path, body):  # The rule is the one that internal/control/forge/gitlab.go describes.
        commit, status = path.rsplit('/', 1)[1], json.loads(body)
        if (before := statuses.get(commit, {}).get('state')) in ('running', status['state']) and status['state'] in ('pending', 'running'):
            return 400, {'message': f'Cannot transition status via :run from :{before}'}
        statuses[commit] = status
        return 201, {}
    mock(9201, gitlab)
    if not CONTROL:
        forge |= {'kind': 'gitlab', 'url': 'http://127.0.0.1:9201'}
    web('src')
    first = merge('Begin')
    apply(service(source={'repository': origin, 'build': 'mkdir out; cp app.py version out/', 'output': 'out', 'forge': forge}))
    await_live(first)
    must_fw('freeze', 'web', '--reason', 'for the night')
    web('src', '2')
    second = merge('Change the prices')
    need(until(lambda: statuses.get(second, {}).get('description', '').startswith('Built'), 60), 'the commit got no status')
    must_fw('hold', second, '--reason', 'the lawyers must see it first')
    agrees = until(lambda: statuses[second]['description'].startswith('Held'), 20)
    show('where', second)
    print('the forge shows', statuses[second])
    return not agrees


main(scenario)
