"""A build is in its last wave, with a new secret and a file that gives it to fewer hosts. `rollback` puts us-east, which may have the new value, back on the old one for good.
Right: us-east keeps the new value, or the rollback is refused, as it is after the success. The control leaves the audience as it was."""
from lib import *


def only_for(regions, bake):
    return service(run_more=f', overrides: [{{hosts: {{region: [{regions}]}}, env: {{PW: {{secret: PW}}}}}}]', bake=bake)


def scenario():
    fleet()
    secret('old'), apply(only_for('us-east, eu-west', '0s')), ship('b1')
    apply(only_for('us-east, eu-west' if CONTROL else 'us-east', '5m'), '--hold'), secret('new', '--hold'), ship('b2', '--detach')
    expect('b2 PW=new', 'b2 PW=new' if CONTROL else 'b2', 'b2', ended=False)
    if show('rollback', 'web', '--reason', 'bad build')[0] == 4:
        return False
    time.sleep(15)
    show('status', 'web')
    return 'PW=old' in tell('15 s after the rollback')[0]


main(scenario)
