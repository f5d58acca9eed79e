"""Ships and publishes for four minutes, while nodes and buckets are killed, paused and emptied, and the webhook receiver comes and goes.
Then checks exit codes, keys, webhooks, forge statuses and what hosts serve against the history. CASE is the seed."""
import json, os, random, shutil, signal, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.builds import WEB, service, serving, stage
from harness.connectors import BucketFleet as Fleet, Receiver, github
from harness.rig import CASE, CONTROL, apply, fw, main, merge, must_fw, repository, web


def scenario():
    fleet, chance, hooks, origin = Fleet(), random.Random(CASE), Receiver(), repository()
    forge, statuses = github()
    web('src', '0')
    merge('Begin')
    apply(service(source={'repository': origin, 'forge': forge | {'calls_per_hour': 100000}}, notify=[hooks.url]))
    apply(service(name='hand', run=WEB | {'listen': ':8081'}, notify=[hooks.url]))
    end, ships, commits, wrong = time.time() + 240, {}, {}, []

    def order(*args):
        tries = []
        while not tries or tries[-1][0] == 5 or tries[-1][0] not in (0, 3) and len(tries) > 1:
            tries.append(fw(*args, timeout=400))
            time.sleep(0.5)
            if len(tries) > 30:
                break
        return tries

    def shipper():
        while time.time() < end:
            n = f'ship-{len(ships)}'
            web('hand', n)
            open('hand/bulk', 'wb').write(os.urandom(2 << 20))
            ships[n] = order('ship', 'hand', '-s', 'hand', '--key', n, '--reason', f'<{n}>', '--json')

    def publisher():
        while time.time() < end:
            for folder in ('src', 'out'):
                web(folder, str(len(commits) + 1))
            commit = merge('Change')
            commits[commit] = order('publish', 'out', '-s', 'web', '--commit', commit, '--key', commit, '--fetch-base', 'bases', '--json')
    clients = [threading.Thread(target=client) for client in (shipper, publisher)]
    for client in clients:
        client.start()
    while time.time() < end and not CONTROL:
        name, hooks.up = chance.choice(['c1', 'c2', 'c3'] * 2 + ['s1', 's2', 'bucket1', 'bucket2', 'b1', 'relay1']), chance.random() < 0.7
        if paused := chance.random() < 0.4:
            fleet.running[name].send_signal(signal.SIGSTOP)
        else:
            fleet.kill(name)
            if chance.random() < 0.4:
                shutil.rmtree(f'data/{name}', ignore_errors=True)
        time.sleep(chance.uniform(1, 7))
        fleet.running[name].send_signal(signal.SIGCONT) if paused else fleet.start(name)
        time.sleep(chance.uniform(4, 6))
    hooks.up = True
    for client in clients:
        client.join()
    time.sleep(70)
    for name in ('web', 'hand'):
        history = json.loads(must_fw('history', name, '--limit', '2000', '--json'))['rollouts'][::-1]
        told = {}
        for key, body in hooks.taken:
            if body.get('rollout', {}).get('service') == name and told.setdefault(key, body) != body:
                wrong.append(f'webhook {key} changed: {told[key]} {body}')
        ending = lambda r: (r['id'], r['ending']['outcome'], r['ending']['ended'].get('fleetMs') or r['ending']['ended']['fleet_ms'])
        if [ending(b['rollout']) for b in told.values()] != list(map(ending, history)):
            wrong.append(f'the {len(told)} webhooks of {name} are not its {len(history)} endings')
        print(name, len(history), 'rollouts')
    for n, tries in ships.items():
        ran, code = [r for r in history if f'<{n}>' in json.dumps(r)], tries[-1][0]
        if [0 if r['ending']['outcome'] == 'OUTCOME_SUCCEEDED' else 3 for r in ran] != ([code] if code in (0, 3) else []):
            wrong.append(f'{n}: {tries} but {ran}')
    published = [n for n, tries in enumerate(commits.values(), 1) if tries[-1][0] == 0]
    for commit in list(commits)[:published[-1]]:
        if stage(commit) != 'live' or statuses.get(commit, {}).get('state') != 'success':
            wrong.append(f'{commit} is {stage(commit)}, and the forge says {statuses.get(commit)}')
    if serving(fleet.hosts) != [str(published[-1])] * 3:
        wrong.append(f'hosts serve {serving(fleet.hosts)}, and not {published[-1]}')
    print('exit codes', sorted({tuple(code for code, _ in tries) for tries in [*ships.values(), *commits.values()]}), len(ships), len(commits))
    print('\n'.join(line[:1500] for line in wrong[:10]))
    return wrong


main(scenario)
