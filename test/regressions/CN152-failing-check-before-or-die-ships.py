"""The build has `[ -z "$(./lint)" ] || die`, where die is a function that exits with 1. The linter fails, as `gofmt -l` does on a file that it
cannot parse, and the commit ships. Right: it fails, as in the control, which has `|| exit 1`. CASE=and has `[ -n ... ] && die`, and CASE=flag sets a variable."""
from harness.builds import crashing_linter_ships
from harness.rig import CASE, CONTROL, main

GIVE_UP = 'exit 1' if CONTROL else 'die "lint has complaints"'
LINES = {'': f'[ -z "$(./lint)" ] || {GIVE_UP}',
         'and': f'[ -n "$(./lint)" ] && {GIVE_UP}',
         'flag': f'bad=0\n[ -z "$(./lint)" ] || {"exit 1" if CONTROL else "bad=1"}\n[ $bad = 0 ]'}[CASE]
main(lambda: crashing_linter_ships('die() { echo "$*" >&2; exit 1; }\n' + LINES))
