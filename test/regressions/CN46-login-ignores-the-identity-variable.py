"""`login` ignores $FLEETWAVE_IDENTITY. A CI job's session goes to the runner's shared home and becomes the current context: the job cannot use it, and the next job can.
Right: it goes to the folder that every other command reads, or `login` refuses."""
import json, os, shutil, tempfile

from harness.builds import service
from harness.connectors import provider
from harness.rig import CONTROL, apply, fw, main, must_fw, start_fleet, write


def scenario():
    start_fleet()
    apply(service())
    issuer, token = provider()
    write('access.yaml', json.dumps({'providers': [{'name': 'ci', 'issuer': issuer, 'audience': 'fleetwave'}],
                                     'grants': [{'claims': {'project_path': 'corvane/web'}, 'role': 'deploy', 'services': ['web']}]}))
    fleet = json.loads(must_fw('access', 'apply', 'access.yaml', '--json'))['fleet']
    del os.environ['FLEETWAVE_IDENTITY']
    folder = tempfile.mkdtemp()  # As in deploy/ci-ship.sh.
    job = os.environ | {'FLEETWAVE_IDENTITY': folder, 'FLEETWAVE_FLEET': fleet, 'FLEETWAVE_ID_TOKEN': token(project_path='corvane/web')}
    print('the job signs in:', fw('login', *(['--identity', folder] if CONTROL else []), env=job))
    print('its next command:', fw('whoami', env=job))
    shutil.rmtree(folder)
    print('a later job with no credentials:', later := fw('freeze', 'web', '--reason', 'by another job'))
    return later[0] == 0


main(scenario)
