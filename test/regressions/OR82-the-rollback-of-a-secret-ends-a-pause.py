"""A secret is replaced, and then a commit's rollout is paused in its first wave. `rollback --secret` then sends the commit to every host.
The control only pauses."""
import json

from harness.rig import CONTROL, apply, main, must_fw, need, show, until
from harness.trains import all_serve, ever, land, live, order, prepare, service, tell


def file(**rollout):
    settings = json.loads(service(rollout=rollout))
    settings['run']['env'] = {'KEY': {'secret': 'key'}}
    return json.dumps(settings)


def scenario():
    first = prepare()
    must_fw('secret', 'set', 'web', 'key', input='old-key-value'), apply(file()), live(first)
    must_fw('secret', 'set', 'web', 'key', input='new-key-value'), must_fw('watch', 'web', '--revision', '2')
    apply(file(waves=[33, 100], bake='5s'))
    land('doubtful', doubt=1)
    need(until(lambda: ever(lambda files: 'doubt' in files), 30), 'no wave opened')
    order('pause', 'web')
    if not CONTROL:
        order('rollback', 'web', '--secret', 'key')
    spread = all_serve('doubt', 25)
    show('history', 'web'), tell()
    return bool(spread)


main(scenario)
