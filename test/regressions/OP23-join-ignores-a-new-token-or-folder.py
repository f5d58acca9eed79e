"""`fleetwave-join` on a machine that has had the role exits with 0, and keeps the old identity. Here a revoked host is given a token for its name.
CASE=controller gives a removed controller's machine its successor's folder, and CASE=rack enrols a host again in another rack.
Right: it takes the new identity, or refuses. The control empties the identity folder first. $SOURCE may name the checkout."""
import os, shutil

from harness.operations import AGENTS, CONTROLLERS, flag, fleet, stop, token
from harness.rig import BINARY, CASE, CONTROL, SOURCE, fw, main, must_fw, need, run, until, write


def scenario():
    fleet()
    os.makedirs('root/usr/bin'), os.symlink(BINARY, 'root/usr/bin/fleetwave'), write('root/usr/share/fleetwave/role.env', 'FLAGS=\n')
    role, node = ('controller', CONTROLLERS[0]) if CASE == 'controller' else ('agent', AGENTS[0])
    identity, env = f'root/var/lib/fleetwave/{role}/identity', {**os.environ, 'FLEETWAVE_ROOT': os.path.abspath('root')}
    stop(node), shutil.copytree(f'fleet/identities/{node}', identity)
    need(until(lambda: fw('history')[0] == 0, 30), 'no leader')
    before = open(f'{identity}/key.pem').read()
    if CASE == 'controller':
        must_fw('controllers', 'remove', node)
        must_fw('controllers', 'add', 'c6=us-east=127.74.3.1:7400', '--from', identity, '--dir', 'c6')
        flags = ['c6']
    else:
        if CASE != 'rack':
            must_fw('hosts', 'revoke', node, '--reason', 'leaked')
        env['FLEETWAVE_TOKEN'] = token('--role', 'host', '--name', node, '--any-host')
        flags = ['--name', node, '--region', 'us-east', '--rack', 'r9' if CASE == 'rack' else flag(node, '--rack'), '--advertise', flag(node, '--advertise'), '--listen', flag(node, '--listen')]
    if CONTROL:
        shutil.rmtree(identity)
    code, text = run('sh', f'{SOURCE}/deploy/fleetwave-join', role, *flags, env=env)
    print(f'fleetwave-join exits with {code}: {text!r}')
    need(code == 0 or not CONTROL, text)
    return code == 0 and open(f'{identity}/key.pem').read() == before


main(scenario)
