"""An operator goes back from a bad release in waves, as the runbook says, while that release soaks. The thaw sends it to every other host.
With CASE=settings it is a setting, and the old file is applied again.
The control goes back with `rollback`."""
import json, time

from harness.rig import CASE, CONTROL, apply, main, need, show, until, write
from harness.trains import PROGRAM, begin_with_gate, built, commit, ever, freeze, land, live, order, prepare, push, reaches, served, service, tell, two_stages

GATE = {'soak': '25s'}


def settings():
    prepare()
    write('src/app/app.py', PROGRAM.replace('def live(', "files |= {'harm': '1'} if 'HARM' in os.environ else {}\ndef live("))
    commit('read a setting'), apply(service()), live(push())
    apply(good := service(more=two_stages(**GATE)))
    bad = json.loads(good)
    bad['run']['env'] = {'HARM': '1'}
    apply(json.dumps(bad))
    need(until(lambda: 'harm' in served(0), 30), 'the setting did not go out')
    time.sleep(3)
    order('rollback', 'web') if CONTROL else apply(good)


def code():
    first = begin_with_gate(GATE)
    good = built(first)
    reaches(land('harmful', harm=1), 'at_gate')
    freeze()
    time.sleep(5)
    if CONTROL:
        order('rollback', 'web'), order('thaw', 'web', '--ship-again')
    else:
        order('ship', '--build', good, '-s', 'web', '--despite-freeze'), order('thaw', 'web')


def scenario():
    settings() if CASE == 'settings' else code()
    need(until(lambda: all(served(h) and 'harm' not in served(h) for h in range(3)), 15), 'the first stage did not go back')
    back = time.time() + 1
    shown = until(lambda: ever(lambda files: 'harm' in files, back), 40)
    time.sleep(3)
    show('history', 'web'), tell()
    return shown


main(scenario)
