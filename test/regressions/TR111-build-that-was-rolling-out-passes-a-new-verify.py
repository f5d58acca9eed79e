"""A rollout is paused, and an admin adds a `verify` that refuses its build. The rollout runs out of time, and the train ships that same build again.
Right: it is built again, and fails, as in the control, which adds the check after the rollout has ended."""
from harness.rig import CONTROL, apply, main, need, show, until
from harness.trains import begin, freeze, land, order, reaches, service, stage, tell, thaw


def scenario():
    rollout = {'waves': [33, 100], 'bake': '3s', 'deadline': '20s'}
    stricter = service(rollout=rollout, verify='test ! -e out/f/harm')
    begin(rollout=rollout)
    harmful = reaches(land('harmful', harm=1), 'rolling_out')
    order('pause', 'web'), freeze()
    if not CONTROL:
        apply(stricter)
    need(until(lambda: stage(harmful) != 'rolling_out', 40) and stage(harmful) != 'live', 'the rollout did not run out of time')
    apply(stricter), thaw()
    shipped = until(lambda: stage(harmful) == 'live', 30)
    show('history', 'web'), tell(harmful)
    return bool(shipped)


main(scenario)
