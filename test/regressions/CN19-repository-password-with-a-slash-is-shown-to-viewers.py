"""A repository's password with a slash is hidden in the service's file, but `status` shows it to a viewer in git's error.
Right: no viewer sees the password, or `apply` refuses the address."""
from harness.builds import service, try_apply
from harness.connectors import call, operator
from harness.rig import CONTROL, fw, main, mock, must_fw, need, show, start_fleet, until

PASSWORD = 'wJalrXUtnFEMI' + ('%2F' if CONTROL else '/') + 'K7MDENGbPxRfi'


def scenario():
    start_fleet()
    mock(9300, lambda *_: (503, {}))
    if not try_apply(service(source={'repository': f'http://builds:{PASSWORD}@127.0.0.1:9300/web.git', 'build': 'make', 'output': 'out'})):
        return False
    viewer = operator('viewer', must_fw('token', 'create', '--role', 'view', '--service', 'web'))
    need(until(lambda: 'fatal' in fw('status', 'web', '--json', '--identity', viewer)[1], 60), "status does not show git's error")
    print('the file is shown with', call('Control/GetService', {'service': 'web'}, viewer)[1]['service']['source']['repository'])
    show('status', 'web', '--identity', viewer, lines=30)
    return 'K7MDENGbPxRfi' in fw('status', 'web', '--json', '--identity', viewer)[1]


main(scenario)
