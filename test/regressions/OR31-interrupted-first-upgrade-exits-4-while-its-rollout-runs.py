"""A first `upgrade` that is interrupted while it records the installed agents exits with 4, "refused". It has made a service, and its rollout goes on and succeeds.
Right: exit code 5 and the key, since a part of the command ran."""
import os, subprocess

from harness.orders import connect, nodes
from harness.rig import BINARY, CONTROL, main, need, show, start_fleet, until


def scenario():
    start_fleet()
    history = lambda: connect()('ListRollouts', {}).get('rollouts', [])
    agent = nodes('agent')[0]
    if not CONTROL:
        os.kill(agent, 19)  # One slow host keeps the rollout running for a moment.
    upgrade = subprocess.Popen([BINARY, 'upgrade', BINARY, '--detach'], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    need(until(lambda: any(r.get('waves') for r in history()), 30), 'no rollout began')
    if not CONTROL:
        upgrade.terminate()
    text = upgrade.communicate(timeout=120)[0]
    os.kill(agent, 18)
    print(f'upgrade exits with {upgrade.returncode}:', text)
    succeeded = until(lambda: history()[-1].get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED', 30)
    show('history')
    return upgrade.returncode in (1, 2, 4) and succeeded


main(scenario)
