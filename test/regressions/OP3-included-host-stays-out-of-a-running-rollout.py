"""A host is excluded and included again before a rollout's last wave opens. The new build does not start there. The rollout succeeds on "2 of 2",
and names nobody. CASE=label: a label takes the host out of the service, and another order puts it back. Right: the host counts again, or the order is refused."""
from harness.operations import AGENTS, fleet, history, idle, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until, write


def scenario():
    fleet()
    for host in AGENTS:
        must_fw('hosts', 'label', host, '--set', 'tier=web')
    apply(service(more='hosts: {tier: web}')), ship('b1')
    apply(service(more='hosts: {tier: web}', bake='8s').replace('[100]', '[30, 100]'))
    write('/run/flags/victim', 'nobody')
    ship('b2', '--detach', before='if "/" + open("/run/flags/victim").read() + "/" in os.getcwd(): time.sleep(1000)')
    need(until(lambda: served().count('b2') == 1, 20), 'the first wave did not open')
    host = AGENTS[served().index('b1')]
    write('/run/flags/victim', host)
    if not CONTROL:
        if CASE == 'label':
            must_fw('hosts', 'label', host, '--set', 'tier=wbe')
            code, _ = show('hosts', 'label', host, '--set', 'tier=web')
        else:
            must_fw('hosts', 'exclude', host, '--reason', 'the wrong host')
            code, _ = show('hosts', 'include', host)
        if code:
            return False
    need(served().count('b2') == 1, 'the last wave has opened already')
    until(idle, 35)
    show('show', 'web', lines=3)
    return tell('hosts serve') != ['b2'] * 3 and history()[0].get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED'


main(scenario)
