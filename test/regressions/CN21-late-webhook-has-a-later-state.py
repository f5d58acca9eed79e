"""A webhook's body is made at each try. After a short outage of the receiver, `commit.held` comes without the hold, who ordered it or why, and one webhook-id has two bodies.
Right: a repeat says what the first try said."""
import json

from harness.builds import built_service, stage
from harness.connectors import Receiver
from harness.rig import CONTROL, apply, await_live, main, merge, must_fw, need, until, web


def scenario():
    receiver = Receiver()
    hosts, file = built_service('mkdir out; cp app.py version out/', more={'notify': [receiver.url]})
    web('src')
    first = merge('Begin')
    apply(file)
    await_live(first)
    need(until(lambda: receiver.taken, 20), 'no webhook came')
    must_fw('freeze', 'web', '--reason', 'for the night')
    web('src', '2')
    second = merge('Change the prices')
    need(until(lambda: stage(second) in ('built', 'staged'), 60), 'the commit was not built')
    receiver.up = CONTROL
    must_fw('hold', second, '--reason', 'the lawyers must see it first')
    need(until(lambda: receiver.tried or receiver.of('commit.held'), 20), 'no webhook was tried')
    must_fw('free', second)
    receiver.up = True
    need(until(lambda: receiver.of('commit.held'), 40), 'commit.held did not come')
    for name, body in receiver.tried[:1] + receiver.of('commit.held'):
        print(name, {key: value for key, value in body.get('culprit', {}).items() if key.startswith('hold')})
    return 'lawyers' not in json.dumps(receiver.of('commit.held'))


main(scenario)
