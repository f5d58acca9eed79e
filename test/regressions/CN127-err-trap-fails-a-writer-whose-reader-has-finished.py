"""In a script with `set -E` and an ERR trap, `seq 1000000 | head -n 1` fails a sound commit.
Right: it ships, since such a writer "has not failed". The control has no -E."""
from harness.builds import built_service, fate, stage
from harness.rig import CONTROL, apply, main, merge, need, web

BUILD = f'''
    set -{'' if CONTROL else 'E'}euo pipefail
    trap 'echo "line $LINENO has failed" >&2; exit 1' ERR
    seq 1000000 | head -n 1
    mkdir out
    cp app.py version out
'''


def scenario():
    file = built_service(BUILD)[1]
    web('src')
    commit = merge('Begin')
    apply(file)
    need(fate(commit) in ('live', 'failed', 'held'), 'the commit was not judged')
    return stage(commit) != 'live'


main(scenario)
