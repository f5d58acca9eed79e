"""A build retries with `&& break || sleep 1`, and a later try succeeds. The commit fails all the same, with nothing in its log.
In the control the first try succeeds."""
from harness.builds import COPY, built_service, fate, serving
from harness.rig import CASE, CONTROL, apply, main, merge, show, web, write

LINES = {
    '': 'for i in 1 2 3; do ./fetch && break || ./mirror && break || sleep 1; done',
    'other-break': 'for i in 1 2 3; do ./mirror && break || sleep 1; if ./fetch; then break; fi; done',
}


def scenario():
    hosts, file = built_service(f'{LINES[CASE]}\n{COPY}\n')
    web('src', '1')
    write('src/fetch', '#!/bin/sh\n[ -e tried ] || { touch tried; exit 1; }\necho fetched\n', 0o755)
    write('src/mirror', f'#!/bin/sh\nexit {0 if CONTROL else 1}\n', 0o755)
    first = merge('Begin')
    apply(file)
    ended = fate(first, 45)
    log = show('logs', 'build', first)[1]
    print('hosts serve', serving(hosts))
    return ended != 'live' and 'fetched' in log


main(scenario)
