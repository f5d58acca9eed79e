"""The build has `if [ -n "$(git ls-files | xargs ./lint)" ]`. The linter fails, and the commit ships, since the line is taken to look something up.
Right: it fails, as in the control, where `echo` lists the files. CASE=find uses `find -exec ... +`."""
from harness.builds import crashing_linter_ships
from harness.rig import CASE, CONTROL, main

CHECK = 'echo version | xargs ./lint' if CONTROL else {'': 'git ls-files | xargs ./lint', 'find': 'find . -name version -exec ./lint {} +'}[CASE]
main(lambda: crashing_linter_ships(f'if [ -n "$({CHECK})" ]; then exit 1; fi'))
