"""While the first stage's rollout bakes, one of its hosts is enrolled again in a region of the later stage, with empty disks. It starts the build, which nobody
has approved for that stage. `hosts label` refuses such a move. Right: it is refused, or runs the stable build. The control moves it before the rollout."""
import shutil, subprocess, time

from harness.operations import AGENTS, build, commands, flag, fleet, served, service, ship, start, stop, tell, token
from harness.rig import BINARY, CONTROL, apply, fw, main, must_fw, need, show, until


def scenario():
    fleet()
    host = AGENTS[0]
    apply(service()), ship('b1')
    apply(service(bake='60s', more='stages: [{name: first, hosts: {region: [us-east, eu-west]}}, {name: rest, approval: true}]'))

    def move():
        stop(host), must_fw('drain', '--data', flag(host, '--data')), shutil.rmtree(flag(host, '--data'))
        commands[host][commands[host].index('--region') + 1] = 'ap-south'
        shutil.rmtree(f'fleet/identities/{host}')
        if fw(*commands[host], '--enrol-only', '--token', token('--role', 'host', '--name', host, '--any-host'))[0] == 0:
            start(host)

    if CONTROL:
        move()
    subprocess.Popen([BINARY, 'ship', build('b2'), '-s', 'web'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(until(lambda: served()[1] == 'b2', 40), 'the first stage did not start')
    if not CONTROL:
        move()
    time.sleep(15), show('hosts'), show('status', 'web')
    return tell('hosts serve')[0] == 'b2'


main(scenario)
