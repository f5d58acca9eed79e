"""A worker is a shell script that runs one job after another, with `stop_signal_to: main`. The stop signal passes over the shell, and ends the job in hand.
The shell then takes the next job, and is never told to stop. So after a rollback the bad build goes on starting jobs, for a whole `drain`.
With CASE=respawn the script is `while :; do ./server; done`. Right: the bad build starts nothing after its signal, as under 0.5.0.
The control leaves `stop_signal_to` out."""
import time

from harness.hosts import QUICK, main, notes, read, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, must_fw, need, show, until, write


def scenario():
    small_fleet()
    jobs = notes() + '/jobs'
    write(jobs, '', 0o666)
    write('build/job', f'#!/bin/sh\ncat version >>{jobs}\nexec sleep {999 if CASE == "respawn" else 1}\n', 0o755)
    write('build/worker', '#!/bin/sh\nwhile :; do ./job; done\n', 0o755)
    apply(f'name: worker\nrun: {{command: [./worker], drain: 5m{"" if CONTROL else ", stop_signal_to: main"}}}\n' + QUICK)
    ship('worker', 'good\n')
    need(until(lambda: 'good' in read(jobs), 20), 'the worker did not start')
    ship('worker', 'bad\n')
    need(until(lambda: 'bad' in read(jobs), 20), 'the second build did not start')
    time.sleep(2)
    before = read(jobs).count('bad')
    print(must_fw('rollback', 'worker', '-m', 'bad build'))
    if CASE != 'respawn':
        time.sleep(3)
        before = read(jobs).count('bad')
    time.sleep(12)
    show('status', 'worker'), show('logs', 'program', 'worker', 'h1')
    print('jobs that the bad build has begun after its rollback:', late := read(jobs).count('bad') - before)
    return late > 0


main(scenario)
