"""When a receiver's password in the URL is rotated, `apply` drops the webhooks that wait for it. Neither `apply`, `status` nor webhooks.dropped says so.
Right: they are delivered, or somebody is told how many were dropped."""
import json

from harness.builds import service, ship
from harness.connectors import Receiver
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until, write


def scenario():
    start_fleet()
    receiver = Receiver()
    apply(service(notify=[receiver.url + '?token=old']))
    receiver.up = False
    missed = [ship('1')['id'], ship('2')['id']]
    write('service.yaml', service(notify=[receiver.url + ('?token=old' if CONTROL else '?token=new')]))
    code, said = show('apply', 'service.yaml')
    receiver.up = True
    last = ship('3')['id']
    need(until(lambda: last in json.dumps(receiver.taken), 70), 'no webhook came')
    heard = [body.get('rollout', {}).get('id') for _, body in receiver.taken]
    print('the rollouts were', *missed, last, 'and the receiver heard of', *heard)
    said += show('status', 'web')[1]
    return not (set(missed) <= set(heard) or receiver.of('webhooks.dropped') or 'webhook' in said.lower())


main(scenario)
