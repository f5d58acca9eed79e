"""deploy/ci-ship.sh loses its network just after its order has arrived. It exits with 4, "refused", and the rollout succeeds.
Right: it exits with 5. The script is taken from the checkout whose bin/ has the binary, unless a second argument names it."""
import base64, os, subprocess, sys, time

from harness.builds import service, serving
from harness.connectors import CI_GROUP, call, connection, cut, open_slow_link, operator
from harness.rig import BINARY, CONTROL, apply, main, must_fw, need, show, start_fleet, web

SCRIPT = sys.argv[2] if len(sys.argv) > 2 else os.path.join(os.path.dirname(BINARY or ''), '..', 'deploy', 'ci-ship.sh')


def scenario():
    need(os.path.exists(SCRIPT), 'there is no ' + SCRIPT)
    hosts = start_fleet()
    apply(service())
    open_slow_link()
    web('out', 'from CI')
    os.mkdir('bin'), os.symlink(BINARY, 'bin/fleetwave')
    credentials = base64.b64encode(subprocess.check_output(['tar', '-C', operator('ci', must_fw('token', 'create', '--role', 'deploy')), '-cz', '.']))
    job = subprocess.Popen(['sh', SCRIPT, 'out', 'web', '42'], group=CI_GROUP,
                           env=os.environ | {'FLEETWAVE_CREDENTIALS': credentials.decode(), 'PATH': os.path.abspath('bin') + ':' + os.environ['PATH']})
    line, end = connection(), time.time() + 60
    while not call('Control/ListRollouts', {'service': 'web'}, over=line)[1]:
        need(time.time() < end, 'no rollout was ordered')
        time.sleep(0.01)
    if not CONTROL:
        cut.set()
    print('ci-ship.sh exits with', job.wait(200))
    show('history', 'web')
    print('hosts serve', serving(hosts))
    return job.returncode == 4 and 'from CI' in serving(hosts)


main(scenario)
