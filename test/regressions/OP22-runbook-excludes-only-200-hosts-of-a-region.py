"""The runbook's command for a region that is down excludes only 200 of its hosts, and prints no word about the rest. A rollout then still cannot succeed.
Right: all are excluded. The control has 150 hosts there. This plays the command as it was written: `hosts --label region=R --json`."""
import contextlib, json, subprocess

from harness.operations import build, fleet, service, ship, token
from harness.rig import BINARY, CONTROL, apply, fw, main, must_fw, show


def scenario():
    fleet()
    apply(service()), ship('b1')
    count = 150 if CONTROL else 210
    key = token('--role', 'host', '--label', 'region=far', '--hosts', '300')
    for i in range(count):
        must_fw('agent', '--enrol-only', '--identity', f'far/{i}', '--data', 'unused', '--name', f'far-{i}', '--region', 'far', '--advertise', '127.74.9.1:7999', '--token', key)
    listed = subprocess.run([BINARY, 'hosts', '--label', 'region=far', '--json'], text=True, capture_output=True)
    names = [h['node']['name'] for h in json.loads(listed.stdout)['hosts']]
    print(f'{len(names)} of {count} are listed, with exit {listed.returncode} and the warning {listed.stderr!r}')
    for name in names:
        must_fw('hosts', 'exclude', '--yes', '--reason', 'far is down', name)
    build('b2')
    with contextlib.suppress(subprocess.TimeoutExpired):
        print(fw('ship', 'b2', '-s', 'web', timeout=20))
    show('status', 'web')
    return len(names) < count


main(scenario)
