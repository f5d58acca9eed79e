"""A load with a checker. A commit comes every 3 s, some are bad or held, and each controller is paused in turn. With CASE=probes builds take two
minutes, so that commits get probes, and the run takes about twelve. Otherwise builds are quick, and culprits are reverted."""
import os, subprocess, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.rig import BINARY, CASE, apply, git, main, must_fw, processes, run, show, write
from harness.trains import BUILD, SERVED, commit, ever, hold, prepare, push, seen, served, service, where, with_canaries

PROBES = CASE == 'probes'
CHECKS = '''
if ls app/f | grep -q ^broken; then exit 1; fi
for f in app/f/uses*; do [ ! -e "$f" ] || [ -e "app/f/$(cat "$f")" ]; done
'''


def pause_controllers():
    for pid in processes('controller'):
        time.sleep(70 if PROBES else 20)
        os.kill(pid, 19), time.sleep(3), os.kill(pid, 18)


def scenario():
    prepare(3)
    began = time.time()
    subprocess.Popen([BINARY, 'builder', '--name', 'big', '--region', 'us-east', '--listen', '127.74.0.99:7400', '--advertise', '127.74.0.99:7400',
                      '--metrics-listen', '127.74.0.99:9400', '--identity', 'big', '--data', 'big-data', '--jobs', '56' if PROBES else '4',
                      '--trust-committers', '--token', max(must_fw('token', 'create', '--role', 'builder').split(), key=len)],
                     stdout=open('big.log', 'w'), stderr=subprocess.STDOUT)
    write('src/build.sh', BUILD + CHECKS)
    commit('checks', slow=121 if PROBES else 1), push()
    reverts = {} if PROBES else {'on_culprit': 'revert', 'revert_after': '60s', 'max_reverts_per_hour': 10}
    apply(service(hold=True, rollout=with_canaries(6, waves=[33, 100], bake='3s'), **reverts))
    threading.Thread(target=pause_controllers, daemon=True).start()
    ids, base = {}, 42 if PROBES else 3
    bad = {base + 2: {'crash': 1}, base + 9: {'broken1': 1}} | ({} if PROBES else {base + 4: {'broken2': 1}, base + 11: {'broken3': 1}})
    held, needs = base + 6, {base + 5: {'uses1': f'c{base + 3}'}, base + 13: {'uses2': f'c{base + 12}'}}
    for i in range(base + 18):
        time.sleep(3)
        git('pull', '-q', '--rebase', 'origin', 'main')
        ids[i] = commit(f'c{i}', **{f'c{i}': 1}, **bad.get(i, {}), **needs.get(i, {}))
        git('push', '-q', 'origin', 'main')
        if i == held:
            hold(seen(ids[i]))
    sound, wrong, last = [i for i in ids if i not in bad and i != held], set(), None
    counted = [2, 5, 8]
    while time.time() < began + (780 if PROBES else 330):
        found = {i: where(ids[i]) for i in ids if i >= base}
        stages = {i: one.get('stage') for i, one in found.items()}
        if stages != last:
            print(round(time.time() - began), last := stages)
        wrong |= {f'{i} is live, and not served' for i in stages if stages[i] == 'live' and f'c{i}' not in served(8)}
        wrong |= {f'{i} is blamed' for i in stages if i in sound and (found[i].get('commit', {}).get('culpritBecause') or stages[i] == 'reverted')}
        if all(stages.get(i, 'live') == 'live' for i in sound) and (PROBES or all(stages[i] == 'reverted' for i in bad)):
            break
        time.sleep(10)
    else:
        wrong.add('it did not finish')
    for host in counted:
        seen_there = [set(files) for _, h, files in SERVED if h == host]
        wrong |= {f'host {host} ran {i}' for files in seen_there for i in [*bad, held] if f'c{i}' in files}
        wrong |= {f'host {host} lost {a - b}' for a, b in zip(seen_there, seen_there[1:], strict=False) if a - b}
    if ever(lambda files: f'c{held}' in files) and PROBES:
        wrong.add('the held commit ran')
    show('status', 'web', lines=40), show('history', 'web'), show('logs', 'build', ids[base + 9])
    print('runs with gaps:', sum(f'c{base + 15}' in f and f'c{base + 14}' not in f for _, _, f in SERVED), run('grep', '-rl', 'panic', 'fleet/logs', 'big.log'))
    print('wrong:', wrong)
    return bool(wrong)


main(scenario)
