"""A stage's `window:` with nothing under it, as a failed template leaves it, is always open, and the release passes the gate. CASE=health: an empty `health:` checks nothing.
Right: it is refused, as an empty `hosts:`, `soak:` or `approval:` is."""
import json

from harness.builds import QUICK, WEB, serving, ship, try_apply
from harness.rig import CASE, CONTROL, PYTHON, get, main, start_fleet, until


def scenario():
    hosts = start_fleet()
    run = '{command: ' + PYTHON + ' app.py, listen: ":8080", ' + ('health: {http: }}' if CONTROL else 'health: }') if CASE else json.dumps(WEB)
    stages = '' if CASE else 'stages:\n- {name: first, hosts: {region: us-east}}\n- name: rest\n  ' + ('soak:' if CONTROL else 'window:')
    if not try_apply(f'name: web\nrun: {run}\nrollout: {json.dumps(QUICK)}\n{stages}\n'):
        return False
    ship('new', handle='return self.say(500, "new")' if CASE else 'pass')
    until(lambda: serving(hosts) == ['new'] * 3, 30)
    print('hosts answer', [get(host)[:2] for host in hosts])
    return get(hosts[2])[1] == 'new'


main(scenario)
