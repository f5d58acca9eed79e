"""Further forms of TR100, TR102 and TR104. Right: each sound script ships, as the control's do."""
from harness.builds import which_ship
from harness.rig import CONTROL, main

SERVER = "sh -c 'until [ -e stop ]; do sleep 0.1; done; sleep 1' & db=$!\n"


def scenario():
    back, allow, stop = ('return 0', ' || true', 'kill $db') if CONTROL else ('return', '', 'touch stop || kill $db')
    note = 'if ./ask | grep -q ok; then up=1; fi' if CONTROL else '! ./ask | grep -q ok || up=1'
    return not all(which_ship([
        f'await() {{\n  for try in 1 2 3; do\n    ./ask | grep -q ok && {back} || sleep 0.1\n  done\n  return 1\n}}\nawait',
        note,
        f'if [ -n "$(ls *.patch 2>/dev/null | xargs -r -n1 basename{allow})" ]; then echo patching; fi',
        f"{SERVER}trap '{stop}' EXIT",
    ], {'ask': '#!/bin/sh\n[ -e tried ] || { touch tried; exit 7; }\necho ok\n'}))


main(scenario)
