"""A relabelled host gets a new key as the runbook says, with a token for its name. The flags from its first enrolment replace its confirmed labels, and nothing
says so: its service stops. Right: it keeps its labels, as it keeps its number and its exclusion, or is refused. The control corrects the flag."""
import shutil, time

from harness.operations import AGENTS, commands, fleet, service, ship, start, stop, tell, token
from harness.rig import CONTROL, apply, fw, main, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    must_fw('hosts', 'label', host, '--set', 'tier=db')
    apply(service(more='hosts: {tier: db}')), ship('b1')
    print(must_fw('hosts', 'revoke', host, '--reason', 'the key has leaked'))
    stop(host)
    if CONTROL:
        commands[host] += ['--label', 'tier=db']
    shutil.rmtree(f'fleet/identities/{host}')
    code, text = fw(*commands[host], '--enrol-only', '--token', token('--role', 'host', '--name', host, '--any-host'))
    print(f'enrolling exits with {code}: {text!r}')
    if code == 0:
        start(host), time.sleep(10)
    show('hosts', 'show', host), show('audit', '--limit', '2')
    return tell('hosts serve')[0] != 'b1'


main(scenario)
