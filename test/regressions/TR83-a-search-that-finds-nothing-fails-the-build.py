"""`if [ -z "$(cd dir && grep ...)" ]` fails a sound commit when grep finds nothing. The control has no `cd`."""
from harness.builds import served_after
from harness.rig import CASE, CONTROL, main

SEARCH = {'': 'grep TODO app.py', 'ls': 'ls *.patch 2>/dev/null'}[CASE]
main(lambda: not served_after(f'if [ -n "$({"" if CONTROL else "cd . && "}{SEARCH})" ]; then echo found; fi'))
