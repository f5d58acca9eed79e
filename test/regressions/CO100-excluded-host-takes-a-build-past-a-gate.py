"""A host of the first stage's first wave is excluded, and enrolled again with empty disks in a region of the later stage. It starts the build, which nobody has approved there.
CASE=retire retires it instead. Right: that is refused, or it runs the stable build. The control moves the host that is not in the wave."""
import shutil, subprocess, time

from harness.operations import AGENTS, build, commands, flag, fleet, served, service, ship, start, stop, tell, token
from harness.rig import BINARY, CASE, CONTROL, apply, fw, main, must_fw, need, show, until


def scenario():
    fleet()
    apply(service()), ship('b1')
    apply(service(bake='5m', more='stages: [{name: first, hosts: {region: [us-east, eu-west]}}, {name: rest, approval: true}]').replace('[100]', '[50, 100]'))
    subprocess.Popen([BINARY, 'ship', build('b2'), '-s', 'web'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(until(lambda: 'b2' in served(), 40), 'the first wave did not start')
    i = served().index('b1' if CONTROL else 'b2')
    host = AGENTS[i]
    must_fw('hosts', CASE or 'exclude', host, '--reason', 'its machine is needed elsewhere')
    stop(host), must_fw('drain', '--data', flag(host, '--data')), shutil.rmtree(flag(host, '--data')), shutil.rmtree(flag(host, '--identity'))
    commands[host][commands[host].index('--region') + 1] = 'ap-south'
    if fw(*commands[host], '--enrol-only', '--token', token('--role', 'host', '--name', host, '--any-host'))[0] == 0:
        start(host)
    time.sleep(15), show('hosts'), show('status', 'web')
    return tell('hosts serve')[i] == 'b2'


main(scenario)
