"""The first process of a container with data crashes. Its store is signalled and begins to save; the failed health check then brings a second signal, which aborts the save.
Right: each process gets the stop signal once, as outside a container."""
import os

from harness.hosts import QUICK, main, program_log, ship, ship_image, small_fleet
from harness.rig import CONTROL, apply, fw, need, until, write

FILES = {
    'start': '''
        : >$DATA/crash
        sh ./store &
        until [ -s $DATA/crash ]; do sleep 0.1; done
        exit 1
        ''',
    'store': '''
        save() {
            trap 'echo a second signal: exiting without saving; exit 1' TERM
            echo saving; saving=yes
        }
        trap save TERM
        until [ "$saving" ]; do sleep 0.1; done
        sleep 8; echo saved
        ''',
    'check': '[ ! -s $DATA/crash ]'}


def scenario():
    small_fleet()
    data = os.path.abspath('srv/db')
    apply(f'name: db\nrun: {{runtime: {"process" if CONTROL else "container"}, command: [/bin/sh, ./start], data: {data}, replace: stop-first, '
          'health: {command: [/bin/sh, ./check], timeout: 5s}}\n' + QUICK)
    if CONTROL:
        for name, text in FILES.items():
            write(f'build/{name}', text)
        ship('db', '1')
    else:
        ship_image('db', '1', FILES)
    write(data + '/crash', 'now')
    log = lambda: fw('logs', 'program', 'db', 'h1')[1]
    need(until(lambda: 'saved' in log() or 'second signal' in log(), 40), 'the store was not stopped: ' + log())
    program_log('db')
    return 'second signal' in log()


main(scenario)
