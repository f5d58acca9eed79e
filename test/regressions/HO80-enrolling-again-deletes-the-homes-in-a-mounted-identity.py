"""A host's --identity is a mount point. Its key is revoked, and the operator empties that folder and enrols again, as the runbook says. The homes are gone.
Right: the program keeps its files. In the control the identity is a plain folder."""
from harness.hosts import HOST, QUICK, disk, empty, main, ship, shut_down_host, small_fleet, start, token
from harness.rig import BINARY, CONTROL, apply, get, must_fw, need, until, web, web_service


def scenario():
    if not CONTROL:
        disk('h1/identity')
    small_fleet()
    web('build', handle='''
        file = os.environ['HOME'] + '/orders'
        if self.path == '/pay':
            with open(file, 'w') as f: f.write('paid'); f.flush(); os.fsync(f.fileno())
        if self.path == '/home': return self.say(200, file)
        if self.path == '/order': return self.say(200, open(file).read() if os.path.exists(file) else 'none')''')
    apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1')
    need(get(HOST, '/pay')[0] == 200, 'the write failed')
    print('The file is', get(HOST, '/home')[1])
    must_fw('hosts', 'revoke', 'h1', '--reason', 'its key has leaked')
    shut_down_host()
    empty('h1/identity')
    start('h1', FLEETWAVE_TOKEN=token(BINARY, '--role', 'host', '--name', 'h1', '--any-host'))
    need(until(lambda: get(HOST)[0] == 200, 40), 'nothing serves')
    print('The order is:', order := get(HOST, '/order')[1])
    return order != 'paid'


main(scenario)
