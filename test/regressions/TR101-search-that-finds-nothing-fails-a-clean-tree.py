"""A build looks for a forbidden word with `xargs grep` or `find -exec grep`. No file has it, and that fails the build.
Right: the sound commit ships, as in the control, which has `grep -r`."""
from harness.builds import which_ship
from harness.rig import CONTROL, main


def scenario():
    by_xargs, by_find = ['grep -rl NOCOMMIT version'] * 2 if CONTROL else ['git ls-files | xargs grep -l NOCOMMIT', 'find . -name version -exec grep -l NOCOMMIT {} +']
    return not all(which_ship([
        f'if [ -n "$({by_xargs})" ]; then exit 1; fi',
        f'if [ -n "$({by_find})" ]; then exit 1; fi',
        f'if {by_xargs} | grep -v vendor/; then exit 1; fi',
    ]))


main(scenario)
