"""An older copy of a file takes back another admin's new password in source.repository. `apply` neither refuses it nor names any change.
Right: it is refused without --take-back, as any other change is."""
from harness.builds import service, try_apply
from harness.connectors import call, operator
from harness.rig import CONTROL, apply, main, mock, must_fw, start_fleet


def scenario():
    start_fleet()
    mock(9300, lambda *_: (503, {}))
    file = lambda word: service(source={'repository': f'http://127.0.0.1:9300/{word}.git' if CONTROL else f'http://builds:{word}@127.0.0.1:9300/web.git'})
    apply(file('old'))
    apply(file('new'), '--identity', operator('other-admin', must_fw('token', 'create', '--role', 'admin')))
    try_apply(file('old'))
    print('the repository is now', now := call('Control/GetService', {'service': 'web'})[1]['service']['source']['repository'])
    return 'old' in now


main(scenario)
