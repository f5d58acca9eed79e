"""Merges, holds, frees and reverts commits at random while the file's `build`, `paths` and `source` change and the forge fails. CASE is the seed.
It checks that no rollout sets out with former commands or a held commit, that every sound commit arrives, and that the forge agrees with `where`."""
import json, os, random, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.builds import service, serving, stage
from harness.connectors import Receiver
from harness.rig import CASE, apply, await_live, fw, get, main, merge, mock, must_fw, repository, show, start_fleet, until, web, write


def scenario():
    rand, hosts, hooks, statuses, down = random.Random(CASE), start_fleet(), Receiver(), {}, threading.Event()

    def answer(method, path, body):
        if down.is_set():
            return 503, {'message': 'Service Unavailable'}
        if method == 'POST' and '/statuses/' in path:
            statuses[path.rsplit('/', 1)[1]] = json.loads(body)
            return 201, {}
        return 404, {'message': 'Not Found'}
    mock(9200, answer)
    must_fw('secret', 'set', 'web', 'forge', input='token-of-the-bot')
    forge = {'kind': 'github', 'url': 'http://127.0.0.1:9200', 'project': 'corvane/web', 'token': {'secret': 'forge'}, 'calls_per_hour': 100000}
    origin, generations, paths, seen = repository(), [], ['app.py', 'files'], {}

    def change(with_source=True):
        build = f'sleep 1; if grep -rq broken files; then exit 1; fi; mkdir out; cp app.py out/; echo {len(generations)} $(ls files) >out/version'
        source = {'repository': origin, 'build': build, 'output': 'out', 'hold': True, 'paths': paths, 'forge': forge}
        apply(service(notify=[hooks.url], rollout={'waves': [100], 'bake': '2s'}, **({'source': source} if with_source else {})))

    def watch():
        while not time.sleep(0.2):
            if (found := get(hosts[0]))[0] == 200:
                seen[found[1].split()[0]] = found[1].split()[1:]
    web('src', '', before='version = os.environ["FLEETWAVE_BUILD"] + " " + version')
    write('src/files/0', 'sound')
    first = merge('Begin')
    change()
    await_live(first)
    threading.Thread(target=watch, daemon=True).start()
    commits, bad, held, spans, gone, end = {}, set(), {}, [], set(), time.time() + 150
    for n in range(1, 1000):
        if time.time() > end:
            break
        act, name = rand.choice('cccccbhhfffrgggpsdi'), str(n)
        if act in 'cbh':
            write(f'src/files/{n}', 'broken' if act == 'b' else 'sound')
            commits[name] = merge(f'Add {n} (#{n})')
            if act == 'b':
                bad.add(name)
            elif act == 'h' and until(lambda: stage(commits[name]), 10) and fw('hold', commits[name], '--reason', 'wait')[0] == 0:  # noqa: B023
                held[name] = time.time()
        elif act == 'f' and held:
            name = rand.choice(sorted(held))
            spans.append((name, held.pop(name), time.time()))
            fw('free', commits[name])
        elif act == 'r' and bad:
            name = rand.choice(sorted(bad))
            bad.remove(name), gone.add(name)
            os.remove(f'src/files/{name}')
            commits[f'r{name}'] = merge(f'Revert "Add {name}" (#{n})\n\nReverts corvane/web#{name}')
        elif act == 'g':
            generations.append(None)
            change()
            generations[-1] = time.time()
        elif act == 'p':
            paths.append(f'more{n}')
            change()
        elif act == 's':
            change(False)
            time.sleep(rand.random() * 3)
            change()
        elif act == 'd':
            down.clear() if down.is_set() else down.set()
        elif act == 'i':
            write('src/notes', name)
            merge('Notes')
        print(f'{time.time() - end + 150:.0f}{act}{name}', end=' ')
        time.sleep(rand.random() * 3)
    down.clear()
    for name, since in held.items():
        spans.append((name, since, time.time()))
        show('free', commits[name])
    wanted, faults = {'0'} | {name for name in commits if name.isdigit()} - bad - gone, []
    if not until(lambda: all(set(text.split()[2:]) == wanted for text in serving(hosts)), 240):
        faults.append(f'hosts serve {serving(hosts)}, and lack {wanted - set(serving(hosts)[0].split()[2:])}')
        show('status', 'web', lines=30)
    for _, hook in hooks.of('rollout.succeeded'):
        rollout = hook['rollout']
        at, has = int(rollout['accepted']['wallUnixMs']) / 1000, seen.get(rollout['release']['build'])
        if has and int(has[0]) < sum(since < at for since in generations):
            faults.append(f'rollout {rollout["id"]} at {at - end + 150:.0f} has former commands: {has}')
        faults += [f'rollout {rollout["id"]} has the held {name}' for name, since, to in spans if has and since < at < to and name in has[1:]]
    colours = {'live': 'success', 'reverted': 'failure', 'failed': 'failure'}

    def disagreements():
        return [f'{name} is {stage(c)}, and the forge says {statuses.get(c)}' for name, c in commits.items()
                if statuses.get(c, {}).get('state') != colours.get(stage(c), statuses.get(c, {}).get('state'))]
    until(lambda: not disagreements() or time.sleep(10), 100)
    faults += disagreements() + [f'{name} is {stage(commits[name])}' for name in wanted - {'0'} if stage(commits[name]) != 'live']
    faults += [f'the reverted {name} is {stage(commits[name])}' for name in gone if stage(commits[name]) != 'reverted']
    show('commits', 'web', '--limit', '200', lines=200)
    print(len(hooks.of('rollout.succeeded')), 'rollouts,', len(seen), 'builds seen', *faults, sep='\n')
    return bool(faults)


main(scenario)
