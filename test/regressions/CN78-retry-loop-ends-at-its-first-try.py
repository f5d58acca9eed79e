"""The build has `for try in 1 2 3; do ./fetch && break; sleep 1; done`, and the first try fails. The rewritten script ends there, so a sound commit fails.
Right: the second try is made, as by `sh -e`. The control writes the loop with `if`."""
from harness.builds import built_service, fate
from harness.rig import CONTROL, apply, main, merge, need, web, write


def scenario():
    step = 'if ./fetch; then break; fi' if CONTROL else './fetch && break'
    hosts, file = built_service(f'for try in 1 2 3; do {step}; sleep 1; done\nmkdir out\ncp app.py version fetched out/')
    web('src')
    write('src/fetch', '#!/bin/sh\nif [ -e tried ]; then touch fetched; else touch tried; echo the mirror is busy; exit 1; fi\n', 0o755)
    first = merge('Begin')
    apply(file)
    ended = fate(first)
    need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
    return ended != 'live'


main(scenario)
