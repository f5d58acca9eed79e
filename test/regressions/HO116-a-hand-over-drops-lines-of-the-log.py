"""A program prints numbered lines. The agent gets another binary, and within six minutes the supervisor hands over. Lines are then missing from the log.
Right: none is, as in the control, where the agent keeps its binary."""
import os, shutil, time

from harness.hosts import QUICK, main, read, ship, small_fleet, start, stop, supervisor_of
from harness.rig import BINARY, CONTROL, PYTHON, apply, need, until, write

NAMES = [f'talker{i}' for i in range(6)]


def scenario():
    small_fleet()
    write('build/talk.py', 'import itertools, time\nfor i in itertools.count(): print("line", i, flush=True); time.sleep(0.004)')
    for name in NAMES:
        apply(f'name: {name}\nrun: {{command: {PYTHON} talk.py, drain: 2s}}\n' + QUICK), ship(name, '1')
    former = {name: supervisor_of(name) for name in NAMES}
    shutil.copy(BINARY, 'other'), stop('h1'), start('h1', binary=None if CONTROL else os.path.abspath('other'))
    need(until(lambda: not any(read(f'/proc/{pid}/cmdline') for pid in former.values()), 20 if CONTROL else 420) or CONTROL, 'no hand-over')
    time.sleep(3)
    missing = []
    for name in NAMES:
        text = ''.join(read(f'h1/data/services/{name}/{file}') for file in sorted(os.listdir(f'h1/data/services/{name}')) if 'log' in file)
        numbers = {int(line.split()[1]) for line in text.splitlines()[:-1] if line.startswith('line ')}
        need(numbers, 'no log')
        missing.append(sorted(set(range(max(numbers))) - numbers))
    print('Missing lines:', missing)
    return any(missing)


main(scenario)
