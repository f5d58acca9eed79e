"""A host is down and excluded. A rollout that `keep` has taken over succeeds without it, and its ending does not name it. Right: it is named, as in any other.
The control leaves the restore out."""
from lib import *


def scenario():
    fleet(), apply(service(bake='1s')), ship('b1'), apply(service(bake='25s'))
    shut_down(AGENTS[2]), must_fw('hosts', 'exclude', AGENTS[2], '--reason', 'repair'), backup()
    ship('b2', '--detach'), expect('b2', 'b2', 'NOTHING', ended=False)
    if not CONTROL:
        restore(), show('keep', '--thaw')
    need(until(idle, 90), 'the rollout does not end')
    print(history()[0]['ending'])
    return AGENTS[2] not in show('show', history()[0]['id'], lines=30)[1]


main(scenario)
