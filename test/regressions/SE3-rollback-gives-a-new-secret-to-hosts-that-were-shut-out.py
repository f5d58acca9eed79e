"""A release takes a secret away from eu-west, and the secret is then set again. A rollback of that release gives eu-west the new value.
Right: a host gets no value that was set after the file shut it out, unless a file lets it in again. A refusal of the rollback would do."""
from harness.operations import expect, fleet, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, show


def only_for(regions):
    return service(run_more=f', overrides: [{{hosts: {{region: [{regions}]}}, env: {{PW: {{secret: PW}}}}}}]')


def scenario():
    fleet()
    secret('old'), apply(only_for('us-east, eu-west')), ship('b1')
    apply(only_for('us-east'), '--hold'), ship('b2')
    secret('new')
    expect('b2 PW=new', 'b2', 'b2')
    if not CONTROL:
        show('rollback', 'web', '--reason', 'bad build')
    settle()
    return 'PW=new' in tell('at the end')[1]


main(scenario)
