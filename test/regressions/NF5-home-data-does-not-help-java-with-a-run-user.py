"""A program with a `run.user` finds its home in the list of users, as Java does. That home is empty at the upgrade from 0.4.0 ($RELEASED), so its owner states
`home: data`. The rollout succeeds, and every write fails. Right: it can write, as before. The control goes by $HOME."""
from harness.operations import ADDRESSES, ONE_HOST, add_user, ledger, released_fleet, service, settle, ship, upgrade_agents, upgrade_servers
from harness.rig import CONTROL, apply, get, main, show

FIND_HOME = 'import pwd; os.environ["LISTED"] = pwd.getpwuid(os.getuid()).pw_dir'


def file(more=''):
    return service(run_more=', user: app, replace: stop-first' + more, more=ONE_HOST)


def scenario():
    add_user('app'), released_fleet(), apply(file()), ship('b1', before=FIND_HOME, handle=ledger('HOME' if CONTROL else 'LISTED'))
    upgrade_servers(), upgrade_agents(), apply(file(', home: data')), settle(6)
    answer = get(ADDRESSES[0], '/put/one')[1]
    show('logs', 'program', 'web', 'us-east-1', lines=3)
    return answer != 'saved'


main(scenario)
