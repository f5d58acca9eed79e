"""Upgrades a fleet of the last release by the changelog's steps, through to `upgrade --finish`, rotates its keys and replaces a controller, while clients write and an operator ships.
Checks that every confirmed write is there, that no ending changes, and that hosts serve what has succeeded."""
import contextlib, os, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.operations import (
    ADDRESSES, CONTROLLERS, RELAYS, STORES, add_controller, build, commands, healthy, history, leader, ledger, released_fleet, rotate_and_retire, served,
    service, ship, start, stop, upgrade_agents, use,
)
from harness.rig import BINARY, RELEASED, NotStaged, apply, fw, get, main, must_fw, need, processes, show, until

NEWER_FIELDS = {'all_count', 'lost_hosts'}  # of an ending, which the last release's command line cannot show


def scenario():
    released_fleet()
    apply(service()), ship('b0')
    apply(service(name='db', port=8081, run_more=', replace: stop-first, data: db')), ship('d0', name='db', handle=ledger('DATA'))
    apply(service(name='home', port=8082, run_more=', replace: stop-first')), ship('h0', name='home', handle=ledger('HOME'))
    over, saved, wrong, endings, exits = threading.Event(), {}, [], {}, []

    def client(host):
        n = 0
        while not over.wait(0.05):
            n += 1
            if (answer := get(host, timeout=20))[0] != 200:
                wrong.append(('request', host, answer[1]))
            for port in (8081, 8082):
                if get(host, f'/put/{n}', port=port, timeout=20)[1] == 'saved':
                    saved.setdefault((host, port), set()).add(str(n))

    def operate():
        n = 0
        while not over.wait(1):
            n += 1
            for name, version, handle in (('web', f'b{n}', ''), ('db', f'd{n}', ledger('DATA')), ('home', f'h{n}', ledger('HOME'))):
                code, text = fw('ship', build(version, handle=handle), '-s', name)
                exits.append(code)
                if code:
                    print(code, text[-250:])
                if code == 0 and name == 'web' and served() != [version] * 3:
                    wrong.append(('served', version, served()))
                with contextlib.suppress(NotStaged):
                    for r in history(name):
                        ending = {field: value for field, value in r.get('ending', {}).items() if value != []}  # the last release lacks some lists.
                        if ending and (first := endings.setdefault(r['id'], ending)) != ending:
                            if first != {field: value for field, value in ending.items() if field not in NEWER_FIELDS}:
                                wrong.append(('ending', first, ending))
                            endings[r['id']] = ending

    threads = [threading.Thread(target=client, args=(a,), daemon=True) for a in ADDRESSES] + [threading.Thread(target=operate, daemon=True)]
    for t in threads:
        t.start()
    for node in CONTROLLERS + STORES + RELAYS:
        stop(node), start(node), healthy(node), time.sleep(4)
    use(BINARY), upgrade_agents(), time.sleep(8), must_fw('keys', 'recovery', 'recovery.key')
    for node in commands.keys() - {*CONTROLLERS, *STORES, *RELAYS}:  # Builders and hosts get the package.
        stop(node), start(node), healthy(node)
    need(until(lambda: fw('upgrade', '--finish')[0] == 0, 90, every=2), fw('upgrade', '--finish')[1])
    wrong += [('an old supervisor', args) for pid, args in processes('serve').items() if os.path.samefile(f'/proc/{pid}/exe', RELEASED)]
    rotate_and_retire(), time.sleep(5)
    add_controller('c6', '127.74.3.1'), time.sleep(4), show('controllers', 'promote', 'c6', '--replacing', leader())
    time.sleep(5), show('rollback', 'fleetwave-agent', '--reason', 'test'), time.sleep(15)
    over.set()
    for t in threads:
        t.join()
    for (host, port), confirmed in saved.items():
        if lost := confirmed - set(get(host, '/all', port=port)[1].split()):
            wrong.append(('lost', host, port, len(lost)))
    print(sum(map(len, saved.values())), 'writes,', len(endings), 'endings, exits', exits, 'wrong:', wrong[:8])
    return bool(wrong)


main(scenario)
