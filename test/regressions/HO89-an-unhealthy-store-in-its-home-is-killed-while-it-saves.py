"""A store saves to its home when it is stopped, and has done so before. It fails its checks, takes 35 s to save, and is killed after 30.
Right: it is waited for, as with run.data, which the control uses."""
import os, time

from harness.hosts import ask, main, notes, read, saver, saver_service, serves_without_the_write, ship, small_fleet
from harness.rig import CONTROL, apply, fw, need, until, write


def scenario():
    small_fleet()
    saver(f'(35 if os.path.exists("{notes()}/slow") else 0)')
    if not CONTROL:
        write('build/store.py', read('build/store.py').replace("'DATA'", "'HOME'"))
    text = saver_service(f', health: {{command: "test ! -e {notes()}/sick", interval: 1s}}')
    apply(text if CONTROL else text.replace(', data: db', ''))
    ship('db', '1'), ship('db', '2')
    need(ask('SET order-17 paid') == '+OK', 'no write was taken')
    pid = ask('PID')
    write('notes/slow', ''), write('notes/sick', '')
    need(until(lambda: fw('logs', 'program', 'db', 'h1')[1].count('saving') == 2, 60), 'it was not stopped')
    os.remove('notes/sick'), time.sleep(1), os.remove('notes/slow')
    need(until(lambda: ask('PID') not in (None, pid), 90), 'it was not replaced')
    return serves_without_the_write()


main(scenario)
