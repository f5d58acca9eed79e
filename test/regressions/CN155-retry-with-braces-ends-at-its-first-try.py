"""A loop has `./fetch && { echo fetched; break; }`. The first try fails and the second would work, but the build ends, and a sound commit is blamed.
Right: it ships, as under `bash -e -o pipefail`, and as in the control, which has `./fetch && break`."""
from harness.builds import built_service, fate, serving, try_apply
from harness.rig import CONTROL, await_live, main, merge, need, web, write


def scenario():
    then = 'break' if CONTROL else '{ echo fetched; break; }'
    hosts, file = built_service(f'for try in 1 2 3; do\n  ./fetch && {then}\n  sleep 0.1\ndone\nmkdir out\ncp app.py version out/')
    web('src', '1')
    write('src/fetch', '#!/bin/sh\n', 0o755)
    first = merge('Begin')
    if not try_apply(file):
        return False
    await_live(first)
    web('src', '2')
    write('src/fetch', '#!/bin/sh\n[ -e tried ] || { touch tried; exit 1; }\n', 0o755)
    ended = fate(merge('Need a second try'))
    need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
    return serving(hosts) != ['2'] * len(hosts)


main(scenario)
