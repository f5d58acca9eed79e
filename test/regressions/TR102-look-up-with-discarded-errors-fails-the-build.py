"""A test looks up something that is not there, with `2>/dev/null` as the manual asks. The build fails if `|| die` follows, or a filter such as
`sha256sum`. Right: the sound commit ships, as in the control, where each look-up has `|| true`."""
from harness.builds import which_ship
from harness.rig import CONTROL, main


def scenario():
    allow = ' || true' if CONTROL else ''
    return not all(which_ship([
        f'die() {{ echo "$1"; exit 1; }}\n[ -z "$(ls *.orig 2>/dev/null{allow})" ] || die "a merge has left files"',
        f'die() {{ echo "$1"; exit 1; }}\n[ -z "$(git grep -l NOCOMMIT{allow})" ] || die "a file says NOCOMMIT"',
        f'if [ "$(cat $HOME/lock 2>/dev/null | sha256sum{allow})" != "$(sha256sum <version)" ]; then echo filling the cache; fi',
        f'if [ "$(ls *.patch 2>/dev/null | wc -l | xargs{allow})" != 0 ]; then echo patching; fi',
    ]))


main(scenario)
