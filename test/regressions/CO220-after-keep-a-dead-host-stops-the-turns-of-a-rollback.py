"""A rollout under `max_unavailable: 1` has reached four hosts of six, and is aborted. One host that it never reached is dead. The controllers are lost
and restored. After `keep` no host gets a turn, and they serve the bad build until the rollback's deadline is near.
Right: they go on one at a time, and are back within 40 s, as in the control, which leaves the restore out."""
import os, time

from harness.operations import backup, commands, restore, service, ship, stop
from harness.rig import CONTROL, apply, get, main, must_fw, need, processes, show, start_fleet, until, write


def scenario():
    hosts = start_fleet(hosts=2)
    os.mkdir('/run/flags')
    for args in processes('--metrics-listen').values():
        commands.setdefault(os.path.basename(args[args.index('--identity') + 1]), args[1:])
    def answers():
        return [text if status == 200 else 'NOTHING' for status, text, _ in (get(address, timeout=0.3) for address in hosts)]
    file = service(run_more=', replace: stop-first').replace('bake: 0s', 'bake: 0s, max_unavailable: 1, rollback_deadline: 3m')
    apply(file), ship('b1', before='time.sleep(9 * os.path.exists("/run/flags/slow"))')
    apply(file.replace('waves: [100], bake: 0s', 'waves: [66, 100], bake: 5m')), backup(), ship('b2', '--detach')
    need(until(lambda: sorted(answers()) == ['b1'] * 2 + ['b2'] * 4, 60), f'the wave is not as planned: {answers()}')
    spared = hosts[answers().index('b1')]
    stop(next(name for name, args in commands.items() if args[0] == 'agent' and any(word.startswith(spared) for word in args)))
    write('/run/flags/slow', ''), must_fw('abort', 'web'), time.sleep(1)
    began = time.time()
    if not CONTROL:
        restore(), show('keep', '--thaw')
    most, last = 0, None
    while time.time() < began + 90 and last != ['b1'] * 6:
        if (now := answers()) != last:
            print(f'{time.time() - began:4.0f} s', last := now)
        most = max(most, now.count('NOTHING'))
        time.sleep(0.3)
    print('most hosts that were down at once:', most)
    return most > 1 or 'b2' in last


main(scenario)
