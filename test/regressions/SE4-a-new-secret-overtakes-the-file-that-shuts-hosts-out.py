"""A file takes a secret away from eu-west, and the secret is then set again. The file goes out with a build, which is aborted. The new value then rolls
out by itself under the old file, to eu-west too. Right: it never reaches a host that the file had shut out before. CASE=hold only holds the file."""
from harness.operations import expect, fleet, secret, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, show, until


def only_for(regions, bake='0s'):
    return service(run_more=f', overrides: [{{hosts: {{region: [{regions}]}}, env: {{PW: {{secret: PW}}}}}}]', bake=bake)


def scenario():
    fleet()
    secret('old'), apply(only_for('us-east, eu-west')), ship('b1')
    print(apply(only_for('us-east', bake='5m'), *['--hold'] * (CASE == 'hold' and not CONTROL)))
    print(secret('new'))
    if CASE != 'hold':
        ship('b2', '--detach')
        expect('b2 PW=old', 'b2', 'b2', ended=False)
        if not CONTROL:
            show('abort', 'web', '--reason', 'wrong build')
    until(lambda: 'PW=new' in served()[1], 20)
    return 'PW=new' in tell('at the end')[1]


main(scenario)
