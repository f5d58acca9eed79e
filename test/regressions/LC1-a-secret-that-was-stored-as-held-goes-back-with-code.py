"""0.4.0 ($RELEASED) stores a secret with --hold. After the upgrade it goes out with the next build, whose running rollout is rolled back.
Hosts then have the replaced value again. Right: a rollback of code takes no secret back. The control sets the secret after the upgrade."""
from harness.operations import ever, expect, idle, released_fleet, secret, served, service, ship, tell, upgrade_agents, upgrade_servers
from harness.rig import CONTROL, apply, main, must_fw, need, until


def scenario() -> bool:
    released_fleet()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    if not CONTROL:
        secret('new', '--hold')
    upgrade_servers(), upgrade_agents()
    if CONTROL:
        secret('new'), expect('b1 PW=new')
    apply(service('PW: {secret: PW}', bake='5m'))
    ship('b2', '--detach')
    need(ever('b2', 60), 'the build reached no host')
    expect('b2 PW=new', ended=False)
    must_fw('rollback', 'web', '--reason', 'bad code')
    need(until(lambda: idle() and all(text.startswith('b1') for text in served()), 60), 'the hosts did not go back')
    return tell('after the rollback') != ['b1 PW=new'] * 3


main(scenario)
