"""Random pins, tryouts, hotfixes, restarts, variables, secrets, freezes and rollbacks on nine hosts, while the leader is killed or paused.
Every program reports its start, and the record is checked at the end. Options: seed=1 seconds=150 stages=0 turns=0 faults=1."""
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness import tracks  # noqa: E402
from harness.operations import commands, pids, start as start_node  # noqa: E402
from harness.rig import fw, get, git, main, processes, until  # noqa: E402
from harness.tracks import branch, everywhere, history, host_names  # noqa: E402
from harness.trains import HOSTS, commit, push, served  # noqa: E402

OPTIONS = {'seed': 1, 'seconds': 150, 'stages': 0, 'turns': 0, 'faults': 1} | {k: int(v) for k, v in (a.split('=') for a in sys.argv[2:] if '=' in a)}
rng, BEGAN, STARTS, ORDERS, ENDINGS, WRONG, REFUSED = random.Random(OPTIONS['seed']), time.time(), [], [], {}, [], []
repo, done = threading.Lock(), threading.Event()
tracks.PROGRAM = tracks.PROGRAM.replace("if os.environ.get('PW')", """files['build'] = os.environ['FLEETWAVE_BUILD']
socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(json.dumps(
    [time.time(), os.environ['FLEETWAVE_HOST'], os.environ['FLEETWAVE_BUILD'], files]).encode(), ('127.0.0.1', 9999))
if os.environ.get('PW')""", 1)


def say(*words):
    print(f'[{time.time() - BEGAN:6.1f}]', *words)


def wrong(*words):
    WRONG.append(words), say('WRONG:', *words)


def order(*args, **more):
    began = time.time()
    try:
        code, text = fw(*args, timeout=120, **more)
    except subprocess.TimeoutExpired:
        code, text = None, 'no answer in 120 s'
    ORDERS.append((began, time.time(), args, code, text))
    say(f'{" ".join(args)} (from {began - BEGAN:.1f}) -> {code}:', ' '.join(text.split())[-170:])
    return code, text


def listen():
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.bind(('127.0.0.1', 9999))
    while True:
        STARTS.append(json.loads(s.recv(60000)))


def loop(step, least, most):
    def run():
        while not done.wait(rng.uniform(least, most)):
            step()
    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def count(n=[0]):  # noqa: B006
    n[0] += 1
    return n[0]


def merge():
    with repo:
        commit('a change', n=count())
        push()


def status():
    code, text = fw('status', 'web', '--json')
    return json.loads(text[text.index('{'):])['services'][0] if code == 0 else {}


def pin():
    host = rng.choice(host_names())
    if order('pin', 'web', host, '-m', 'x')[0] == 0:
        time.sleep(rng.uniform(3, 20))
        order('unpin', 'web', host)


def tryout():
    name, bad = f'topic{count()}', rng.random() < .3
    with repo:
        branch(name, tried=name, **{'crash': 1} if bad else {})
    if rng.random() < .3:
        threading.Timer(rng.uniform(1, 6), order, ('try', 'web', name, '--end')).start()
    if order('try', 'web', name, '--for', f'{rng.randint(2, 8)}s', '--count', '1')[0] == 0 and bad:
        wrong('a tryout that crashes has passed', name)


def restart():
    before, began = everywhere('pid'), time.time()
    code, text = order('restart', 'web')
    same = [name for name, a, b in zip(host_names(), before, everywhere('pid'), strict=False) if a == b and a]
    spared = ' '.join(' '.join(o[2]) + o[4] for o in ORDERS if o[2][0] in ('pin', 'try') and o[1] > began - 40) + json.dumps(status())
    if code == 0 and [name for name in same if name not in spared]:
        wrong('a restart has succeeded without', same)


def variable():
    value = 'wrong' if rng.random() < .15 else str(count())
    if order('set', 'web', 'A=' + value, *['--despite-freeze'] * (rng.random() < .5))[0] == 0 and (value == 'wrong' or not any(s[3].get('A') == value for s in STARTS)):
        wrong('set has exited with 0 for', value)


def secret():
    order('secret', 'set', 'web', 'pw', input='wrong' if rng.random() < .15 else str(count()))


def freeze():
    what = rng.choice(['web', '--fleet'])
    if order('freeze', what, '-m', 'x')[0] == 0:
        time.sleep(rng.uniform(1, 6))
        order('thaw', what)


def rollback():
    code, text = order('rollback', 'web', '-m', 'x')
    for _ in range(2):
        if code == 4 and (on_purpose := re.findall(r'fleetwave (rollback web --(?:rollout|to) \w+)', text)):
            code, text = order(*on_purpose[-1].split(), '-m', 'x')
    if code == 0:
        withdrawn = re.search(r'Withdrew build (\w{12})', text)
        if withdrawn and not until(lambda: not any(served(h).get('build', '').startswith(withdrawn[1]) for h in range(len(HOSTS))), 60):
            wrong('hosts still serve', withdrawn[1], everywhere('build'))
        time.sleep(rng.uniform(1, 5))
        merge(), time.sleep(2), order('thaw', 'web')


def hotfix():
    name, base = f'fix{count()}', re.search(r'(?:Stable|Stage first).*\(commit (\w{12})\)', fw('status', 'web')[1])
    if base:
        with repo:
            branch(name, base[1], **{name: 1})
        if order('hotfix', 'web', name)[0] == 0:
            time.sleep(rng.uniform(1, 6))
        with repo:
            git('merge', '--no-edit', name), push()


def fault():
    leader = next((line.split()[0] for line in fw('controllers')[1].splitlines() if re.search(r'^controller-.*\blead(s|er)\b', line)), None)
    if not leader or not pids(leader):
        return
    pid, kill = pids(leader)[0], rng.random() < .5
    say('kill' if kill else 'pause', leader), os.kill(pid, signal.SIGKILL if kill else signal.SIGSTOP)
    time.sleep(rng.uniform(2, 8))
    start_node(leader) if kill else os.kill(pid, signal.SIGCONT)


def endings():
    for r in history():
        if 'ending' in r and ENDINGS.setdefault(r['id'], r['ending']) != r['ending'] or r['id'] in ENDINGS and 'ending' not in r:
            wrong('an ending has changed', r['id'], ENDINGS[r['id']], r.get('ending'))


def clients():
    for name, host in zip(host_names(), HOSTS, strict=False):
        if (answer := get(host, timeout=10))[0] != 200:
            REFUSED.append((round(time.time() - BEGAN, 1), name, answer[1][:40]))


def check():
    rollouts = history()
    for _, ended, args, code, text in ORDERS:
        barred = re.search(r'(?:Withdrew|The target is rollout \w+(?: in stage \w+)?, of) build (\w{12})', text)
        if args[0] == 'rollback' and code == 0 and barred:
            for at, host, build, files in STARTS:
                if build.startswith(barred[1]) and at > ended + .3:
                    wrong(f'{host} started the barred build {build[:12]} at {at - BEGAN:.1f}', files)
    for host in host_names():
        own = [s for s in STARTS if s[1] == host]
        stood = [r for r in rollouts if r.get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED']
        for i, (at, _, _build, files) in enumerate(own):
            newer = [s[3]['PW'] for s in own[:i] if s[3]['PW'].isdigit() and files['PW'].isdigit() and int(s[3]['PW']) > int(files['PW'])]
            if newer:
                say(f'note: {host} went from secret {newer[-1]} to {files["PW"]} at {at - BEGAN:.1f}')
            tries = [o for o in ORDERS if o[2][:3] == ('try', 'web', files.get('tried')) and '--end' not in o[2]]
            if tries and tries[0][3] in (0, 3) and at > tries[0][1] + .3:
                wrong(f'{host} started {files["tried"]} after its tryout, at {at - BEGAN:.1f}')
    for _, pinned, args, code, _ in ORDERS:
        if args[0] == 'pin' and code == 0:
            unpinned = min(o[0] for o in ORDERS if o[2] == ('unpin', 'web', args[2]) and o[0] > pinned)
            builds = [s[2][:12] for s in STARTS if s[1] == args[2] and pinned < s[0] < unpinned]
            rolled = any(o[2][0] == 'rollback' and o[3] == 0 and pinned - 5 < o[1] and o[0] < unpinned for o in ORDERS)
            if len(set(builds)) > 2 + 2 * rolled:
                wrong('a pinned host ran', args[2], builds)
    say(len(STARTS), 'starts,', len(ORDERS), 'orders,', len(stood), 'of the last', len(rollouts), 'rollouts succeeded; failed requests:', REFUSED[:20])


def scenario():
    threading.Thread(target=listen, daemon=True).start()
    rollout = {'waves': [30, 100], 'bake': '700ms'} | ({'max_unavailable': 2} if OPTIONS['turns'] else {})
    stages = {'stages': [{'name': 'first', 'hosts': {'region': ['us-east', 'eu-west']}}, {'name': 'rest', 'soak': '2s'}]} if OPTIONS['stages'] else {}
    tracks.start(3, secret='0', run={'env': {'PW': {'secret': 'pw'}}}, rollout=rollout, more={'try': {'secrets': True}} | stages)
    for args in processes('--metrics-listen').values():
        commands.setdefault(os.path.basename(args[args.index('--identity') + 1]), args[1:])
    threads = [loop(merge, 2, 8), loop(pin, 2, 10), loop(tryout, 2, 10), loop(restart, 25, 60), loop(variable, 25, 60), loop(secret, 25, 60), loop(freeze, 25, 60),
               loop(rollback, 15, 35), loop(hotfix, 15, 40), loop(endings, .5, 1), loop(clients, .2, .3)] + ([loop(fault, 5, 15)] if OPTIONS["faults"] else [])
    time.sleep(OPTIONS['seconds'])
    done.set()
    time.sleep(10), order('thaw', '--fleet', '--all'), merge(), time.sleep(3), order('thaw', 'web', '--all', '--ship-again')
    for thread in threads:
        thread.join()
    order('thaw', 'web', '--all', '--ship-again'), order('secret', 'set', 'web', 'pw', input='99999')
    with repo:
        commit('the last', last=1), push()
    def settled():
        answers = [{k: v for k, v in served(h).items() if k != 'pid'} for h in range(len(HOSTS))]
        return all(a == answers[0] for a in answers) and 'last' in answers[0] and answers[0]['PW'] == '99999'
    if not until(settled, 120, every=1):
        wrong('the hosts have not settled', [served(h) for h in range(len(HOSTS))])
    time.sleep(3), endings(), check()
    print(fw('status', 'web')[1])
    return bool(WRONG)


main(scenario)
