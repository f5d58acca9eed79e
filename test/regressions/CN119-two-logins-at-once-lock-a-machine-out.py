"""Two CI jobs that share a home run `login` at once. Both exit with 0, and leave one's key with the other's certificate. From then on every
command fails, and so does every `login`. CASE=killed: one `login` is killed as it saves. The control runs them one after the other."""
import json, os, subprocess

from harness.connectors import provider
from harness.rig import BINARY, CASE, CONTROL, fw, main, must_fw, show, start_fleet, write


def scenario():
    start_fleet()
    issuer, token = provider()
    write('access.yaml', json.dumps({'providers': [{'name': 'ci', 'issuer': issuer, 'audience': 'fleetwave'}], 'grants': [{'users': ['job'], 'role': 'deploy'}]}))
    must_fw('access', 'apply', 'access.yaml')
    os.environ.update(FLEETWAVE_FLEET=json.loads(must_fw('access', '--json'))['fleet'], FLEETWAVE_ID_TOKEN=token(sub='job'))
    del os.environ['FLEETWAVE_IDENTITY']
    must_fw('login')
    key = lambda: open('.config/fleetwave/identities/default/key.pem').read()
    login = lambda: subprocess.Popen([BINARY, 'login'], stdout=subprocess.DEVNULL)
    for attempt in range(1, 301):
        before, first = key(), login()
        if CONTROL:
            codes = first.wait(), login().wait()
        elif CASE == 'killed':
            while key() == before and first.poll() is None:
                pass
            first.kill()
            codes = first.wait()
        else:
            codes = login().wait(), first.wait()
        if fw('whoami')[0] != 0:
            print(f'attempt {attempt}: login exited with {codes}')
            show('history')
            if show('login')[0] != 0:
                return True
    return False


main(scenario)
