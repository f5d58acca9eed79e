"""A flag is turned on, and then off. `where --wait` calls the second commit live in a stage that has neither, which then gets the first alone.
A commit that was called live must stay so. CASE=hold: the second commit has not shipped, and `hold` is refused since it is "live"."""
import time

from harness.rig import CASE, CONTROL, main, show, until
from harness.trains import begin, begin_with_gate, built, ever, freeze, land, reaches, refused, tell


def scenario():
    (begin if CASE else begin_with_gate)(hold=True)
    if CASE:
        freeze()
    on = land('turn it on', base='on')
    built(on) if CASE else reaches(on, 'at_gate')
    off = land('turn it off', base=2 if CONTROL else 1)
    built(off)
    if CASE:
        return refused('hold', off, '--reason', 'it is to stay on')
    code, _ = show('where', off, '--wait', '10s')
    show('approve', 'web')
    went_back = until(lambda: ever(lambda files: files['base'] == 'on', hosts=[1, 2]), 10)
    time.sleep(2)
    tell(off)
    return code == 0 and went_back


main(scenario)
