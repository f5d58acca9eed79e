"""The build has the usual retry, `./check && break || sleep 1`, and every try fails. The commit ships. Right: such a loop "fails only if its last try
does". The control has `; sleep 1`. The other cases are further places where a failure is lost."""
from harness.builds import crashing_check_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'for i in 1 2 3; do ./check && break || sleep 1; done',
    'interpreter': 'if [ -n "$(git ls-files | sh ./check)" ]; then exit 1; fi',
    'assignment': 'if found=$(./check) && [ -n "$found" ]; then exit 1; fi',
    'flag': 'if ./check | grep FAILED; then failed=1; fi\n[ -z "${failed-}" ]',
    'while': 'while [ -n "$(./check)" ]; do sleep 1; done',
    'status': './check && echo ok\nrc=$?\necho "status $rc"',
}
main(lambda: crashing_check_ships('for i in 1 2 3; do ./check && break; sleep 1; done' if CONTROL else LINES[CASE]))
