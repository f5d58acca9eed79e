"""OP2 by another way. While a host is off, its agent is rolled back and all relays are replaced. At its return it starts the barred agent, though it reaches the controllers.
Right: it does not. The control keeps the relays."""
import contextlib, hashlib, os, shutil, time

from harness.operations import AGENTS, RELAYS, define, enrol, fleet, healthy, pids, start, stop
from harness.rig import BINARY, CONTROL, main, must_fw, until


def scenario():
    fleet()
    host = AGENTS[0]
    shutil.copy(BINARY, 'newer')
    with open('newer', 'ab') as f:
        f.write(b'another build')
    must_fw('upgrade', 'newer', '--waves', '100', '--bake', '1s'), time.sleep(4), stop(host)
    must_fw('rollback', 'fleetwave-agent', '--reason', 'bad'), time.sleep(6)
    if not CONTROL:
        define('relay-new', 'relay', '127.74.3.1', '--name', 'relay-new', '--region', 'us-east', '--advertise', '127.74.3.1:7400')
        enrol('relay-new'), start('relay-new'), healthy('relay-new'), stop(*RELAYS)
        for relay in RELAYS:
            must_fw('hosts', 'retire', relay, '--reason', 'replaced')
    barred = hashlib.sha256(open('newer', 'rb').read()).hexdigest()

    def runs_barred():
        with contextlib.suppress(OSError):
            return any(barred in os.readlink(f'/proc/{pid}/exe') for pid in pids(host))

    start(host)
    started = until(runs_barred, 30)
    print('the barred agent started:', bool(started), 'and had gone within 20 s:', bool(until(lambda: runs_barred() is False, 20)))
    return bool(started)


main(scenario)
