"""A follower and the stores are down, and the operator rolls v2 back, which the hosts follow. One host then dies. `status` and GetStatus
go on showing v2 healthy on every host, with an age of a few milliseconds. The control leaves the stores up.
"""
import time

from harness.network import play, say
from harness.rig import CONTROL, need


def scenario(f):
    f.apply(), f.settle('v1')
    f.settle('v2')
    f.kill(f.roles()[1], *[] if CONTROL else f.stores), time.sleep(6)
    f.fw('rollback', 'app', '--reason', 'bad')
    need(f.all_serve('v1'), 'the hosts did not go back')
    f.power_off('h2'), time.sleep(30)
    say('hosts serve', f.served())
    f.fw('status'), f.fw('status', 'app', lines=20)
    answer = f.get('Status/GetStatus', service='app')
    say('GetStatus:', {'ageMs': answer.get('ageMs', 0), 'counts': answer['services'][0].get('counts')})
    return answer['services'][0]['counts'].get('healthy') == 2 and int(answer.get('ageMs', 0)) < 20000


play(scenario)
