"""A loop has `./fetch && { ...; break; }`, and a command in the braces fails before && or in a substitution. The commit ships.
Right: it fails, as in the control, which has `if ./fetch; then ...; break; fi`."""
from harness.builds import which_ship
from harness.rig import CONTROL, main


def scenario():
    line = 'if ./fetch; then %s; break; fi' if CONTROL else './fetch && { %s; break; }'
    loop = f'for mirror in a b; do\n  {line}\ndone'
    return any(which_ship([
        loop % './tests && echo passed',
        loop % 'echo "$(./tests)" >out/report',
        'build() {\n' + loop % './tests' + '\n}\nbuild || exit 1',
    ], {'fetch': '#!/bin/sh\n', 'tests': '#!/bin/sh\necho A TEST HAS FAILED\nexit 1\n'}))


main(scenario)
