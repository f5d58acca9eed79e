"""A function that is exported for xargs has the inserted checks, which the new shell lacks, so a sound build fails with "command not found".
CASE=ships: they overwrite $?, and a failing test ships. The control calls the function in the script's own shell."""
from harness.builds import built_service, failing_test_ships, fate, stage, try_apply
from harness.rig import CASE, CONTROL, main, merge, need, web


def scenario():
    if CASE == 'ships':
        return failing_test_ships('check() { ./tests; case $? in 1) return 1;; esac; }\nexport -f check\n' + ('check' if CONTROL else 'bash -c check'))
    call = 'pack app.py; pack version' if CONTROL else "ls app.py version | xargs -P 2 -I {} bash -c 'pack {}'"
    file = built_service('mkdir out\npack() { cp "$1" "out/$(basename "$1")"; }\nexport -f pack\n' + call)[1]
    web('src')
    commit = merge('Begin')
    if not try_apply(file):
        return False
    need(fate(commit) in ('live', 'failed', 'held'), 'the commit was not judged')
    return stage(commit) != 'live'


main(scenario)
