"""A fleet of 0.4.0 ($RELEASED) is upgraded while clients write. `late` has files in its home on one host, which is offline meanwhile. `named` has them in the
home of its `run.user`, and `web` has none. Right: no write is lost, the first two become data on every host, and `web` gets a read-only home and no pause."""
import os, threading

from harness.operations import ADDRESSES, AGENTS, add_user, ledger, put, released_fleet, service, ship, shut_down, start, upgrade_agents, upgrade_servers, words
from harness.rig import apply, fw, get, main, must_fw, need, show, until, write

PORTS = {'web': 8080, 'late': 8081, 'named': 8082}


def file(name, more=''):
    return service(name=name, port=PORTS[name], run_more=', user: app' * (name == 'named') + more) + 'hosts: {region: us-east}' * (name == 'named')


def scenario():
    add_user('app'), released_fleet()
    for name in PORTS:
        apply(file(name)), ship(name + '1', name=name, handle=ledger('HOME'))
    put('early', host=2, port=8081), put('early', port=8082), shut_down(AGENTS[2])
    must_fw('hosts', 'exclude', AGENTS[2], '--reason', 'repair')
    confirmed, over = ['early'], threading.Event()

    def write_on():
        while not over.wait(0.05):
            if get(ADDRESSES[0], f'/put/w{len(confirmed)}', port=8082, timeout=20)[1] == 'saved':
                confirmed.append(f'w{len(confirmed)}')
    (writer := threading.Thread(target=write_on)).start()
    upgrade_servers(), upgrade_agents()
    for name in PORTS:
        apply(file(name)), ship(name + '2', name=name, handle=ledger('HOME'))
    takes_write = lambda name: get(ADDRESSES[0], '/put/x', port=PORTS[name])[1] == 'saved'
    is_data = lambda name: 'although its file does not say so' in ' '.join(fw('status', name)[1].split())
    wrong = [f'{name} can write' for name in ('web', 'late') if takes_write(name)]

    start(AGENTS[2]), must_fw('hosts', 'include', AGENTS[2])
    wrong += [f'{name} is not data' for name in ('late', 'named') if not until(lambda name=name: is_data(name), 90)]
    for name in PORTS:
        print(apply(file(name))), ship(name + '3', name=name, handle=ledger('HOME'))
    over.set(), writer.join(), show('status', 'late', lines=30), show('audit', lines=20)
    wrong += ['web is data'] * (is_data('web') or takes_write('web')) + ['late is not data everywhere'] * (not takes_write('late'))
    wrong += ['late has lost its write'] * (words('late', host=2, port=8081) != ['early'])
    wrong += ['named has lost writes'] * bool(set(confirmed) - set(get(ADDRESSES[0], '/all', port=8082)[1].split()))

    write('scratch.yaml', file('late', ', home: scratch'))
    wrong += ['a file alone takes it out of data'] * (show('apply', 'scratch.yaml')[0] != 4)
    kept = get(ADDRESSES[2], '/file', port=8081)[1]
    must_fw('apply', 'scratch.yaml', '--abandon-data')
    need(until(lambda: get(ADDRESSES[2], '/all', port=8081)[:2] == (200, ''), 60), 'the order did not take it out')
    wrong += ['its home was deleted'] * (not os.path.exists(kept))
    print(len(confirmed), 'writes; wrong:', wrong)
    return bool(wrong)


main(scenario)
