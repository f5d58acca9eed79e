"""`test -z "$(grep TODO app.py)" || exit 1` fails a build that has no TODO. CASE=saved: a function that an `if` asks saves $? in a variable.
The control has sed in place of grep."""
from harness.builds import built_service, fate, try_apply
from harness.rig import CASE, CONTROL, main, merge, show, web

LINES = {
    '': 'test -z "$(grep TODO app.py)" || exit 1',
    'saved': 'have() { command -v "$1" >/dev/null; found=$?; return $found; }\nif have no-such-cache; then echo cached; fi',
}


def scenario():
    check = 'test -z "$(sed -n /TODO/p app.py)" || exit 1' if CONTROL else LINES[CASE]
    hosts, file = built_service(f'mkdir out\n{check}\ncp app.py version out/\n')
    web('src', 'sound')
    first = merge('Begin')
    if not try_apply(file):
        return False
    ended = fate(first, 40)
    show('logs', 'build', first)
    return ended != 'live'


main(scenario)
