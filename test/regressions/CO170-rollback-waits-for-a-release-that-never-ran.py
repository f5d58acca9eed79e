"""A first wave is healthy with a new build and a new secret that only this build can use: the old one waits for ever with it, as on a refused login.
After `rollback` the host tries the old build with the new secret, so the bad build serves for the whole of `start_timeout`, here past the rollback's deadline.
CASE=stop-first has the host down for that long instead. CASE=overdue shows that the host, once back on the stable release, is still called overdue.
Right: the host is back within seconds, and stays in no alert. In the control the old build can use the secret."""
import time

from harness.operations import fleet, idle, secret, served, service, ship, tell
from harness.rig import CASE, CONTROL, Refused, apply, main, must_fw, need, show, until


def file(bake):
    text = service('PW: {secret: PW}', bake=bake, run_more=', replace: stop-first' * (CASE == 'stop-first'))
    return text.replace('[100]', '[30, 100], rollback_deadline: 30s').replace('15s', '5s' if CASE == 'overdue' else '60s')


def scenario():
    fleet(), secret('old'), apply(file('0s'))
    ship('b1', before='' if CONTROL else 'if os.environ["PW"] != "old": time.sleep(1000)')
    apply(file('5m')), must_fw('freeze', 'web', '--reason', 'hotfix'), secret('new')
    if until(lambda: not idle(), 10):
        raise Refused('the secret goes out alone, in the freeze')
    ship('b2', '--detach', '--despite-freeze')
    need(until(lambda: 'b2 PW=new' in served(), 60), 'no host has the new build')
    time.sleep(3)
    need(show('rollback', 'web', '--reason', 'bad build')[0] == 0, 'no rollback')
    began = time.time()
    need(until(lambda: all(text.startswith('b1') for text in served()), 100), 'the host never came back')
    took = time.time() - began
    tell(f'after {took:.0f} s')
    if CASE != 'overdue':
        return took > 30
    time.sleep(max(0, 40 - took)), tell('after the deadline')
    return 'PROBLEM' in show('status', 'web', lines=30)[1]


main(scenario)
