"""OP7 with the token that the runbook describes: "exactly this node's --label flags, and its region". The host loses the labels that `hosts label` gave it,
and its service stops, with no word. Right: it keeps them, or is refused. The control has --any-host."""
import shutil, time

from harness.operations import AGENTS, commands, fleet, service, ship, start, stop, tell, token
from harness.rig import CONTROL, apply, fw, main, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    must_fw('hosts', 'label', host, '--set', 'tier=db')
    apply(service(more='hosts: {tier: db}')), ship('b1')
    must_fw('hosts', 'revoke', host, '--reason', 'the key has leaked'), stop(host), shutil.rmtree(f'fleet/identities/{host}')
    own = [word for i, arg in enumerate(commands[host]) if arg == '--label' for word in commands[host][i:i + 2]]
    limit = ['--any-host'] if CONTROL else ['--label', 'region=us-east', *own]
    code, text = fw(*commands[host], '--enrol-only', '--token', token('--role', 'host', '--name', host, *limit))
    print(f'enrolling exits with {code}: {text!r}')
    if code == 0:
        start(host), time.sleep(10)
    show('hosts', 'show', host), show('audit', '--limit', '2')
    return tell('hosts serve')[0] != 'b1'


main(scenario)
