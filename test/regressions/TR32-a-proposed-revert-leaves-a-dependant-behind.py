"""With `on_culprit: propose` and no `hold`, the revert of a culprit leaves in a commit that has `Depends-On` it. Once merged, that ships alone.
It must be reverted too, as it is with `hold: true`."""
from harness.rig import CONTROL, apply, git, main, mock, must_fw, need, until
from harness.trains import begin, commit, ever, land, live, service, tell


def forge(method, path, body):
    if method == 'GET' and path.split('?')[0].endswith('/pulls'):
        return 200, []
    return 201 if method == 'POST' else 200, {'number': 1, 'state': 'open', 'html_url': 'http://127.0.0.1:3001/team/web/pulls/1'}


def scenario():
    begin()
    mock(3001, forge)
    must_fw('secret', 'set', 'web', 'forge', input='token')
    apply(service(on_culprit='propose', revert_after='1s', hold=CONTROL or None,
                  forge={'kind': 'gitea', 'url': 'http://127.0.0.1:3001', 'project': 'team/web', 'token': {'secret': 'forge'}}))
    schema = commit('schema', schema=1, broken=1)
    code = land(f'code\n\nDepends-On: {schema}', code=1)
    proposal = until(lambda: git('for-each-ref', '--format=%(refname)', 'refs/heads/fleetwave', at='origin.git'), 90)
    need(proposal, 'no revert was proposed')
    git('pull', '-q', '--ff-only', 'origin', proposal)
    print(git('log', '-1', '--format=%B'))
    live(land('other', other=1))
    tell(code)
    return ever(lambda files: 'code' in files and 'schema' not in files)


main(scenario)
