"""A region leaves the first stage after the backup. After a restore `keep` does not notice that change of the stages, and sends it a build that still waits for its approval.
Right: `keep` changes nothing that hosts run, or asks for the present file, as for any other change of `hosts` or stages."""
from harness.operations import TWO_STAGES, backup, expect, fleet, restore, served, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show, until


def scenario():
    fleet()
    apply(service(more=TWO_STAGES.replace('us-east', '[us-east, eu-west]'))), ship('b1'), must_fw('approve', 'web')
    expect('b1')
    backup()
    apply(service(more=TWO_STAGES)), ship('b2')
    expect('b2', 'b1', 'b1')
    restore()
    if CONTROL:
        must_fw('apply', 'service.yaml')
    show('keep', '--thaw')
    until(lambda: served()[1] == 'b2', 12)
    return tell('after keep')[1] == 'b2'


main(scenario)
