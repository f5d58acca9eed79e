"""A commit that changes no byte of the build waits at a gate, and the stages are removed, which is allowed. `where` calls it held for good.
The control approves it first."""
from harness.rig import CONTROL, main, show, write
from harness.trains import begin_with_gate, land, live, order, reaches, refused, service


def scenario():
    begin_with_gate()
    write('src/NEWS', 'second\n')
    notes = reaches(land('only notes'), 'at_gate')
    if CONTROL:
        order('approve', 'web'), live(notes)
    write('service.yaml', service())
    if refused('apply', 'service.yaml'):
        return False
    code, _ = show('where', notes, '--wait', '20s')
    show('status', 'web')
    return code != 0


main(scenario)
