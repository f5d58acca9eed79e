"""The first process of a container with data crashes. Its store needs 36 s to save, and is killed after 30 s although no drain is stated. No kill is reported.
Right: it is waited for, as outside a container."""
import os

from harness.hosts import QUICK, main, read, ship, ship_image, small_fleet
from harness.rig import CONTROL, apply, need, show, until, write

FILES = {
    'start': '''
        : >$DATA/crash
        sh ./store &
        until [ -s $DATA/crash ]; do sleep 0.1; done
        exit 1
        ''',
    'store': '''
        trap 'trap "" TERM; echo saving; sleep 36; echo paid >$DATA/saved; exit' TERM
        while :; do sleep 0.1; done
        '''}


def scenario():
    small_fleet()
    data = os.path.abspath('srv/db')
    apply(f'name: db\nrun: {{runtime: {"process" if CONTROL else "container"}, command: [/bin/sh, ./start], data: {data}, replace: stop-first}}\n' + QUICK)
    if CONTROL:
        for name, text in FILES.items():
            write(f'build/{name}', text)
        ship('db', '1')
    else:
        ship_image('db', '1', FILES)
    write(data + '/crash', 'now')
    saved = until(lambda: read(data + '/saved'), 48)
    need('saving' in show('logs', 'program', 'db', 'h1')[1], 'the store was not signalled')
    show('status')
    return not saved


main(scenario)
