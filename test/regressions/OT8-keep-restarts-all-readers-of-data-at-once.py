"""After the backup, `web` begins to read the data service `flags`. It is stopped first, one host at a time. The controllers are lost while new flags are in their bake.
The operator restores, applies the present files, and runs `keep`. All three programs are restarted at once for the earlier flags.
Right: one at a time. The control takes the backup after `web` has begun to read."""
import time

from harness.operations import CONTROLLERS, backup, expect, fleet, lose, restore, served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, until, write

STARTS = '/run/flags/starts'
PROGRAM = {'before': f'''
    if "DATA_FLAGS" in os.environ: version += "-" + open(os.environ["DATA_FLAGS"] + "/flags").read()
    with open("{STARTS}", "a") as f: print(time.monotonic(), file=f)
    time.sleep(2)
'''}


def files(reads: bool, bake: str = '0s') -> str:
    web = service(run_more=', replace: stop-first, home: read-only' + ', reads: {flags: {reload: restart}}' * reads).replace('rollout: {', 'rollout: {max_unavailable: 1, ')
    return f'name: flags\nreaders: web\nrollout: {{waves: [100], bake: {bake}}}\n---\n' + web


def ship_flags(version: str, *flags: str) -> None:
    write(f'{version}/flags', version), must_fw('ship', 'flags', version, *flags)


def scenario():
    fleet(), write(STARTS, '', 0o666), apply(files(False)), ship_flags('f1'), ship('b1', **PROGRAM)
    if not CONTROL:
        backup()
    apply(files(True, '5m')), expect('b1-f1')
    if CONTROL:
        backup()
    ship_flags('f2', '--detach'), expect('b1-f2', ended=False), time.sleep(3)
    lose(*CONTROLLERS), restore(lost=False), apply(files(True, '5m'))
    need(served() == ['b1-f2'] * 3, f'hosts have moved before `keep`: {served()}')
    write(STARTS, '', 0o666), show('keep', '--thaw')
    need(until(lambda: served() == ['b1-f1'] * 3, 60), 'the hosts did not go back')
    starts = sorted(map(float, open(STARTS)))
    print('each program takes 2 s to start, and they began at', [round(at - starts[0], 1) for at in starts])
    return any(later - earlier < 2 for earlier, later in zip(starts, starts[1:], strict=False))


main(scenario)
