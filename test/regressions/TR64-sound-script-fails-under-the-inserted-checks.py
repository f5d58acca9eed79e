"""A build starts a server for its tests, and ends it with `xargs kill < pid`. Every command succeeds, and the commit fails with status 143.
CASE=subshell: `(cd run && kill ...)`. CASE=alias: an alias, which sh expands. CASE=last: bash's `$_` after a line with a substitution."""
from harness.builds import built_service, fate, try_apply
from harness.rig import CASE, CONTROL, main, merge, show, web

SERVER = 'mkdir run\nsleep 100 &\necho $! > run/pid\n%s\nsleep 0.5'
LINES = {
    '': SERVER % 'xargs kill < run/pid',
    'subshell': SERVER % '(cd run && kill $(cat pid))',
    'alias': "alias say='echo'\nsay building",
    'last': 'mkdir -p "out/$(uname)"\ncp version "$_"\ntest -e out/Linux/version',
}


def scenario():
    hosts, file = built_service('mkdir out\n' + (SERVER % 'kill $(cat run/pid)' if CONTROL else LINES[CASE]) + '\ncp app.py version out/\n')
    web('src', 'sound')
    first = merge('Begin')
    if not try_apply(file):
        return False
    ended = fate(first, 40)
    show('logs', 'build', first)
    return ended != 'live'


main(scenario)
