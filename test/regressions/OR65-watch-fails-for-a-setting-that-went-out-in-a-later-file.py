"""A file sets A, and within 3 s another adds B. Both go live in one rollout, but the `watch --revision` that the first apply printed fails.
Right: it exits with 0, since all of that revision runs."""
import re

from harness.operations import expect, fleet, service, ship
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service('A: a')), ship('b1')
    revision = re.search(r'--revision (\d+)', apply(service('A: b')))[1]
    if not CONTROL:
        apply(service('A: b, B: b'))
    code = show('watch', 'web', '--revision', revision)[0]
    expect('b1 A=b' if CONTROL else 'b1 A=b B=b')
    return show('watch', 'web', '--revision', revision)[0] != 0 or code != 0


main(scenario)
