"""A commit and one that `Depends-On` it wait at a gate. The first is reverted. The later stage, which has run neither, gets the dependant alone.
In the control both wait behind a freeze instead."""
import time

from harness.rig import CONTROL, main
from harness.trains import all_serve, begin_with_gate, ever, freeze, land, push, reaches, revert, seen, tell, thaw


def scenario():
    begin_with_gate({'soak': '15s'}, hold=True)
    if CONTROL:
        freeze()
    needed = land('needed', needed=1)
    dependant = land(f'dependant\n\nDepends-On: {needed}', dependant=1)
    if not CONTROL:
        reaches(dependant, 'at_gate')
    revert(needed), seen(push()), thaw()
    all_serve('dependant', 35), time.sleep(1)
    tell(dependant)
    return ever(lambda files: 'dependant' in files and 'needed' not in files, hosts=[1, 2])


main(scenario)
