"""A function waits for a server, or installs a missing tool, with `if ./ask | grep -q ok; then return; fi`. The first no ends the build.
Right: the sound commit ships, as in the control, which has `return 0`."""
from harness.builds import which_ship
from harness.rig import CONTROL, main


def scenario():
    back = 'return 0' if CONTROL else 'return'
    return not all(which_ship([
        f'await() {{\n  for try in 1 2 3; do\n    if ./ask | grep -q ok; then {back}; fi\n    sleep 0.1\n  done\n  return 1\n}}\nawait',
        f'ensure() {{\n  if protoc-gen --version | grep -q 1.2; then\n    echo have it\n    {back}\n  fi\n  echo installing\n}}\nensure',
    ], {'ask': '#!/bin/sh\n[ -e tried ] || { touch tried; exit 7; }\necho ok\n'}))


main(scenario)
