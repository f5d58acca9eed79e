"""Settings are held for a new build, and set out with one. A `ship` of the stable build overtakes that rollout in its last bake, and brings the held settings
to the stable build on every host. In the control no rollout is running, and the same `ship` leaves them behind."""
import time

from harness.rig import CONTROL, apply, get, main, must_fw, need, show, start_fleet, until, web, web_service

HANDLE = 'if self.path == "/mode": return self.say(200, version + " " + os.environ["MODE"])'


def file(mode, bake):
    return web_service(f'rollout: {{waves: [34, 100], bake: {bake}}}\n', f', env: {{MODE: {mode}}}')


def scenario():
    hosts = start_fleet()
    web('v1', '1', HANDLE), web('v2', '2', HANDLE)
    apply(file('old', '5s'))
    must_fw('ship', 'v1', '-s', 'web')
    apply(file('new', '5s'), '--hold')
    if not CONTROL:
        must_fw('ship', 'v2', '-s', 'web', '--detach')
        need(until(lambda: [get(host, '/mode')[1] for host in hosts] == ['2 new'] * 3, 60), 'the new build did not set out with the settings')
        time.sleep(2)
    show('ship', 'v1', '-s', 'web')
    print('hosts serve', answers := [get(host, '/mode')[1] for host in hosts])
    return '1 new' in answers


main(scenario)
