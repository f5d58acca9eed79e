"""`have() { command -v "$1"; return $?; }` and `if have ccache` end a sound build on a builder without ccache. CASE=test: the function
tests $?. The control has no second command."""
from harness.builds import built_service, fate, try_apply
from harness.rig import CASE, CONTROL, main, merge, show, web

THEN = '' if CONTROL else {'': 'return $?;', 'test': '[ $? -eq 0 ];'}[CASE]


def scenario():
    hosts, file = built_service('mkdir out\nhave() { command -v "$1" >/dev/null; %s }\nif have no-such-cache; then echo cached; fi\ncp app.py version out/\n' % THEN)
    web('src', 'sound')
    first = merge('Begin')
    if not try_apply(file):
        return False
    ended = fate(first, 40)
    show('logs', 'build', first)
    return ended != 'live'


main(scenario)
