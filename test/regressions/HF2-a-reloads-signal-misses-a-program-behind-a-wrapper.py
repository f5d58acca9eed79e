"""A reader with `reload: SIGHUP` is started by a wrapper script that has no trap for that signal, and first starts a helper that reopens its log at SIGHUP.
The helper gets the signal and the program does not, so sound data is rolled back and barred.
With CASE=exit the wrapper is a bash script with `trap ... EXIT`. Bash then catches every fatal signal, so it is not passed over, and all readers die at once.
Right: the program reloads. The control has neither the helper nor the trap."""
import threading

from harness.operations import fleet
from harness.reports import answers, apply_unless_refused, endings, flags, reader, with_flags
from harness.rig import CASE, CONTROL, PYTHON, main, must_fw, need, show, until, write

HELPER = f'{PYTHON} -S -c "import signal, time; signal.signal(signal.SIGHUP, lambda *_: None); time.sleep(999)" &'


def scenario():
    fleet()
    apply_unless_refused(with_flags('reload: SIGHUP, timeout: 8s, confirm: {http: /versions}', '[./start]'))
    first = '' if CONTROL else "trap 'echo tidying up' EXIT" if CASE == 'exit' else HELPER
    write(reader('b1') + '/start', f'#!/bin/bash\n{first}\n{PYTHON} -S app.py\necho ended\n', 0o755)
    must_fw('ship', 'flags', flags('one')), must_fw('ship', 'web', 'b1')
    need(until(lambda: answers() == ['one'] * 3, 30), 'the readers did not start')
    before, seen, done = answers('/pid'), set(), threading.Event()
    def watch():
        while not done.wait(0.02):
            seen.add(tuple(answers()))
    threading.Thread(target=watch, daemon=True).start()
    code, _ = show('ship', 'flags', flags('two'), lines=6)
    until(lambda: answers() == ['two'] * 3, 8), done.set()
    print('answers:', answers(), 'processes:', before, 'then', answers('/pid'), endings('flags'), 'clients saw', seen)
    return code != 0 or answers() != ['two'] * 3 or answers('/pid') != before


main(scenario)
