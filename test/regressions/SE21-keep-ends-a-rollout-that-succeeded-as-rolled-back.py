"""A backup is taken during a rollout, which succeeds. After a restore `keep` sees the success in the hosts' goal, yet ends that rollout as rolled back, with a webhook.
Right: a rollout has one ending, and the goal shows which."""
import time

from harness.operations import backup, fleet, history, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, mock, need, show


def scenario():
    events = []
    mock(9900, lambda method, path, body: (events.append(body), (200, {}))[1])
    fleet()
    notify = 'notify: ["http://127.0.0.1:9900/hook"]'
    apply(service(more=notify)), ship('b1'), apply(service(more=notify, bake='4s')), ship('b2', '--detach')
    backup()
    rollout = history()[0]['id']
    need(show('watch', rollout, lines=2)[0] == 0, 'it did not succeed')
    if CONTROL:
        backup()
    time.sleep(2)
    restore(), show('keep', '--thaw')
    time.sleep(3)
    tell('after keep'), show('history', 'web')
    print('its webhooks:', [kind for body in events for kind in ('rollout.succeeded', 'rollout.rolled_back') if kind in body and rollout in body])
    return show('watch', rollout, '--timeout', '5s', lines=4)[0] == 3


main(scenario)
