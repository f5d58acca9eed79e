"""With data and stop_signal_to: main, the supervisor dies in a drain, and the main process exits before the next one comes. The other processes are never signalled, and the host stays down.
Right: they get the stop signal once the main process has exited."""
import os, signal, time

from harness.hosts import agent, ask, main, notes, program_log, read, redis_with_a_write, saver, saver_service, ship, small_fleet, stop, supervisor_of
from harness.rig import CONTROL, PYTHON, need, show, until, write


def scenario():
    small_fleet()
    saver(0.1)
    write('build/start', f'''
        {PYTHON} store.py &
        trap 'echo >{notes()}/stopping; sleep 3; exit' TERM
        wait
        ''')
    redis_with_a_write(saver_service(', stop_signal_to: main').replace(f'{PYTHON} store.py', '/bin/sh start'))
    ship('db', '2', '--detach')
    need(until(lambda: read('notes/stopping'), 30), 'the program was not signalled')
    stop('h1')
    if not CONTROL:
        os.kill(supervisor_of('db'), signal.SIGKILL)
    time.sleep(5)
    agent()
    served = until(lambda: ask('VERSION') == '2', 45)
    program_log('db')
    show('status')
    return not served


main(scenario)
