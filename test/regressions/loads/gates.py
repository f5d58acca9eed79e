"""Merges, holds, frees, secrets, pauses and freezes for 150 s on two stages, while nodes are paused. Checks what hosts have answered:
no commit while it is held, none lost once served, none in the second stage before the first, and all of them at the end."""
import json, os, random, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.rig import apply, fw, main, must_fw, processes, show, until
from harness.trains import SERVED, land, live, prepare, served, service, two_stages


def scenario():
    first = prepare()
    file = json.loads(service(hold=True, more=two_stages(soak='1s')))
    file['run']['env'] = {'KEY': {'secret': 'key'}}
    must_fw('secret', 'set', 'web', 'key', input='first-value'), apply(json.dumps(file)), live(first)
    nodes = [pid for role in ('controller', 'agent', 'builder', 'relay', 'store') for pid, args in processes(role).items() if args[1] == role]
    end, names, held, holds = time.time() + 150, [], {}, []

    def faults():
        while time.time() < end:
            pid = random.choice(nodes)
            os.kill(pid, 19), time.sleep(random.uniform(0.5, 5)), os.kill(pid, 18), time.sleep(3)

    def free(name):
        one, since = held.pop(name)
        holds.append((name, since, time.time()))
        until(lambda: fw('free', one)[0] == 0, 20)
    threading.Thread(target=faults, daemon=True).start()
    while time.time() < end:
        names.append(name := f'c{len(names)}')
        step = random.choice(['merge', 'hold', 'free', 'secret', 'secret', 'pause'])
        frozen = step == 'hold' and fw('freeze', 'web', '--reason', 'wait')
        one = land(name, **{name: 1})
        if frozen:
            if fw('hold', one, '--reason', 'not yet')[0] == 0:
                held[name] = one, time.time()
            fw('thaw', 'web')
        elif step == 'free' and held:
            free(random.choice(list(held)))
        elif 'secret' in step:
            fw('secret', 'set', 'web', 'key', input=f'value-of-{name}')
        elif step == 'pause':
            fw('pause', 'web'), time.sleep(1), fw('resume', 'web')
        time.sleep(random.uniform(0, 3))
    for name in list(held):
        free(name)
    fw('thaw', 'web')
    wrong = [] if until(lambda: all(set(names) <= set(served(host)) for host in range(3)), 80) else ['some commits never arrived']
    had = {host: set() for host in range(3)}
    for at, host, files in list(SERVED):
        wrong += [f'host {host} served the held {name}' for name, since, freed in holds if name in files and since < at < freed]
        wrong += [f'host {host} lost {name}' for name in had[host] - set(files)]
        wrong += [f'host {host} had {name} first' for name in set(files) & set(names) - had[0] if host]
        had[host] = set(files)
    show('status', 'web', lines=30)
    print(len(names), 'commits,', len(holds), 'holds,', len(SERVED), 'changes of answer:', wrong)
    return bool(wrong)


main(scenario)
