"""A container without run.data starts its worker from a shell. At a switch the shell dies of the stop signal, and the worker is killed in mid-job, with no kill reported.
Right: every process has its drain, as outside a container. CASE=main: the same with stop_signal_to: main."""
from harness.hosts import QUICK, main, program_log, ship_image, small_fleet
from harness.rig import CASE, CONTROL, apply, fw, show, until

WORKER = '''
    trap 'sleep 2; echo finished the job; exit' TERM
    echo took a job
    while :; do sleep 0.1; done
    '''


def scenario():
    small_fleet()
    more = (', data: d, replace: start-first' if CONTROL else '') + (', stop_signal_to: main' if CASE == 'main' else '')
    apply(f'name: jobs\nrun: {{runtime: container, drain: 20s{more}}}\n' + QUICK)
    for version in '12':
        ship_image('jobs', version, {'worker': WORKER}, Cmd=['/bin/sh', '-c', 'cd / && sh /worker; echo ended'])
    finished = until(lambda: 'finished the job' in fw('logs', 'program', 'jobs', 'h1')[1], 10)
    program_log('jobs')
    show('status')
    return not finished


main(scenario)
