"""`upgrade` from the last release has succeeded, and the supervisor has yet to follow. A store with run.data and no stated drain needs 36 s to save. A ship kills it after 30 s, and succeeds.
Right: a program with data is killed only after a stated drain. Needs RELEASED."""
import os, signal, time

from harness.hosts import ask, main, old_apply, old_fleet, program_log, saver, saver_service, serves_without_the_write, ship, supervisor_of, upgrade_servers
from harness.rig import BINARY, CONTROL, RELEASED, apply, need, show, until, write


def scenario():
    old_fleet()
    saver(36)
    old_apply(saver_service())
    ship('db', '1', cli=RELEASED)
    upgrade_servers()
    apply(saver_service())
    need(show('upgrade', BINARY, '--waves', '100', '--bake', '5s', lines=2)[0] == 0, 'the upgrade failed')
    if CONTROL:  # A new supervisor adopts the program.
        os.kill(supervisor_of('db'), signal.SIGKILL)
        time.sleep(8)
    need(until(lambda: ask('SET order-17 paid') == '+OK', 60), 'the store took no write')
    write('build/version', '2')
    show('ship', 'build', '-s', 'db', lines=2)
    program_log('db')
    return serves_without_the_write()


main(scenario)
