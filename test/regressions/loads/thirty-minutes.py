"""Plays three of the cases that threaten the 30 minutes, with the times scaled down, and prints how long each sound commit took.

By default three faults hide one another behind builds of 10 s. With CASE=late a fault shows only after the bake, and with CASE=unready a build
never gets ready. Each commit must be live within the time that stands for 30 minutes, and no counted host may be left on a bad one."""
import os, subprocess, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.rig import BINARY, CASE, CONTROL, apply, main, must_fw, show, write
from harness.trains import BUILD, PROGRAM, SERVED, commit, prepare, push, reaches, served, service, stage, with_canaries

# Thirty minutes are six builds of five minutes, 45 bakes of 40 s, or 30 start timeouts of a minute. Fetches and starts do not scale.
BUILDS, BAKE, UNSCALED = 10, 3, 30
LIMIT = UNSCALED + {'': 6 * BUILDS, 'late': 45 * BAKE, 'unready': 30 * 15}[CASE]
NEVER_READY = "import os, time\nif os.path.exists('f/unready'): time.sleep(3000)\n"


def scenario():
    prepare(3)
    subprocess.Popen([BINARY, 'builder', '--name', 'big', '--region', 'us-east', '--listen', '127.74.0.99:7400', '--advertise', '127.74.0.99:7400',
                      '--metrics-listen', '127.74.0.99:9400', '--identity', 'big', '--data', 'big-data', '--jobs', '12',
                      '--trust-committers', '--token', max(must_fw('token', 'create', '--role', 'builder').split(), key=len)],
                     stdout=open('big.log', 'w'), stderr=subprocess.STDOUT)
    write('src/build.sh', BUILD + 'if ls app/f | grep -q ^broken; then exit 1; fi\n')
    write('src/app/app.py', NEVER_READY + PROGRAM)
    commit('checks', slow=0 if CASE else BUILDS)
    first = push()
    apply(service(hold=True, rollout=with_canaries(6, waves=[33, 66, 100], bake=f'{BAKE}s')))
    reaches(first, 'live', seconds=120)
    bad = {'': {1: {'broken1': 1}, 4: {'crash': 1}, 7: {'broken2': 1}}, 'late': {2: {'crash': 1.6 * BAKE}}, 'unready': {2: {'unready': 1}}}[CASE]
    merged = {}
    for i in range(6 if CASE else 10):
        commit(f'c{i}', **{f'c{i}': 1}, **({} if CONTROL else bad.get(i, {})))
        merged[i] = push(), time.time()
        time.sleep(2 * BUILDS / 3 if not CASE else 1)
    waiting, took = {i for i in merged if i not in bad}, {}
    while waiting and time.time() < merged[max(merged)][1] + LIMIT:
        waiting -= {i for i in waiting if stage(merged[i][0]) == 'live'}
        time.sleep(1)
    counted = [2, 5, 8]
    for i in set(merged) - set(bad) - waiting:
        reached = max(next(at for at, h, files in SERVED if h == host and f'c{i}' in files and (CONTROL or not any(f'c{b}' in files for b in bad)))
                      for host in counted)
        took[i] = round(reached - merged[i][1])
    show('history', 'web'), show('status', 'web', lines=20)
    print(f'on every counted host after {took} s, of {LIMIT} allowed; still waiting: {waiting}')
    left_bad = not CONTROL and any(f'c{b}' in served(host) for b in bad for host in counted)
    return bool(waiting) or max(took.values()) > LIMIT or left_bad


main(scenario)
