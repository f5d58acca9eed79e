"""`delete` rolls the running rollout back, but a receiver that is up never hears of that ending. CASE=waiting: earlier webhooks are lost too, with no webhooks.dropped.
Right: every ending is delivered."""
import json

from harness.builds import service, ship
from harness.connectors import Receiver
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, start_fleet, until


def scenario():
    start_fleet()
    receiver = Receiver()
    apply(service(notify=[receiver.url]))
    ship('1')
    need(until(lambda: receiver.taken, 20), 'no webhook came')
    if CASE == 'waiting':
        receiver.up = False
        rollout = ship('2')['id']
    else:
        apply(service(notify=[receiver.url], rollout={'waves': [100], 'bake': '5m'}))
        rollout = ship('2', '--detach')['id']
    show('abort', rollout) if CONTROL else show('delete', 'web', '--reason', 'no longer needed')
    receiver.up = True
    ended = json.loads(must_fw('show', rollout, '--json')).get('ending')
    heard = until(lambda: [body for _, body in receiver.taken if body.get('rollout', {}).get('id') == rollout], 25)
    print('the rollout ended with', ended and ended['outcome'], 'and the receiver has', [body['type'] for _, body in receiver.taken])
    return bool(ended) and not heard


main(scenario)
