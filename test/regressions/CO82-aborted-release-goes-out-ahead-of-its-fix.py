"""A service is shipped by hand. A rollout in the second stage is aborted, the fix is shipped, and the service is thawed.
The aborted build goes to every host of that stage, on its old approval. With CASE=settings it is a setting, in a service with a `source`.
The control orders `rollback` instead of `abort`."""
import json, time

from harness.rig import CASE, CONTROL, apply, fw, main, need, show, until, write
from harness.trains import PROGRAM, commit, edit, ever, live, order, prepare, push, refused, served, service, tell, two_stages


def ship(*flags, **files):
    edit(**files), order('ship', 'src/app', '-s', 'web', *flags)


def with_settings():
    prepare()
    write('src/app/app.py', PROGRAM.replace('def live(', "files |= {'harm': '1'} if 'HARM' in os.environ else {}\ndef live("))
    commit('read a setting'), apply(service()), live(push())
    apply(good := service(rollout={'waves': [50, 100], 'bake': '3s'}, more=two_stages(approval=True)))
    bad = json.loads(good)
    bad['run']['env'] = {'HARM': '1'}
    apply(json.dumps(bad))
    need(until(lambda: fw('approve', 'web')[0] == 0, 40), 'nothing to approve')
    return lambda: apply(good)


def with_builds():
    prepare()
    settings = {'more': {'source': None}, 'rollout': {'waves': [50, 100], 'bake': '3s'}}
    apply(service(**settings)), ship(v=1)
    settings['more'] |= two_stages(approval=True)
    apply(service(**settings)), ship(v=2, harm=1), order('approve', 'web')
    return lambda: ship('--despite-freeze', v=3, harm=None)


def scenario():
    mend = with_settings() if CASE == 'settings' else with_builds()
    need(until(lambda: ever(lambda files: 'harm' in files, hosts=[1, 2]), 30), 'no first wave')
    order('rollback' if CONTROL else 'abort', 'web', '--reason', 'it does harm')
    mend()
    need(until(lambda: all('harm' not in served(host) for host in (1, 2)), 15), 'the hosts did not go back')
    if refused('thaw', 'web'):
        return False
    shown = until(lambda: 'harm' in served(1) and 'harm' in served(2), 25)
    time.sleep(5)
    show('history', 'web'), tell()
    return shown


main(scenario)
