"""Merges, ships and sends requests while nodes are killed, paused and cut off, and a forge and a webhook receiver fail now and then.
It then checks exit codes, keys, webhooks, forge statuses and requests against the history. CASE is the number of seconds."""
import collections, http.client, http.server, json, os, random, signal, subprocess, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from harness.builds import WEB, service, serving, ship, stage
from harness.connectors import Receiver, github
from harness.rig import (
    CASE, NotStaged, apply, await_live, fw, main, merge, mock, must, must_fw, need, processes, repository, run, start_fleet, until, web, write,
)

wrong, counts, over = [], collections.Counter(), threading.Event()
ECHO = '''
    def post(self): self.say(200, self.rfile.read(int(self.headers['Content-Length'])).decode())
    http.server.BaseHTTPRequestHandler.do_POST, http.server.BaseHTTPRequestHandler.protocol_version = post, 'HTTP/1.1'
'''


def repeat(step):
    def loop():
        while not over.is_set():
            step()
    (thread := threading.Thread(target=loop, daemon=True)).start()
    return thread


def fault():
    role = random.choice(['controller'] * 5 + ['relay', 'store', 'builder', 'agent'])
    nodes = {tuple(args): pid for pid, args in sorted(processes(role).items(), reverse=True) if args[1] == role}
    chosen = random.sample(sorted(nodes.items()), min(len(nodes), random.choice([1, 1, 1, 2])))
    kind = random.choice(['kill', 'pause'] + ['cut'] * (role == 'controller'))
    counts[kind] += 1
    if kind == 'cut':
        address = f'127.74.0.{random.randint(2, 4)}'
        must('nft', '-f', '-', input=f'table ip cut {{ chain c {{ type filter hook output priority 0; ip daddr {address} drop; ip saddr {address} drop; }}; }}')
    for _, pid in chosen * (kind != 'cut'):
        os.kill(pid, signal.SIGKILL if kind == 'kill' else signal.SIGSTOP)
    time.sleep(random.uniform(0.5, 8))
    run('nft', 'delete table ip cut')
    for args, pid in chosen:
        if kind == 'kill':
            subprocess.Popen(args, stdout=open('restarted.log', 'a'), stderr=subprocess.STDOUT)
        elif kind == 'pause':
            os.kill(pid, signal.SIGCONT)
    time.sleep(random.uniform(2, 8))


def scenario():
    hosts, origin, receiver = start_fleet(), repository(), Receiver()
    forge, statuses = github()[0] | {'url': 'http://127.0.0.1:9201', 'calls_per_hour': 60000}, {}

    def flaky_forge(method, path, body):
        if (luck := random.random()) > 0.03:
            statuses[path.rsplit('/', 1)[1]] = json.loads(body)
        return (201 if luck > 0.06 else 502), {}
    mock(9201, flaky_forge)
    web('src', '0', before=ECHO)
    commits, ships = [merge('Begin')], {}
    apply(service(notify=[receiver.url], source={'repository': origin, 'build': 'test ! -e broken; mkdir out; cp app.py version out', 'output': 'out', 'forge': forge}))
    apply(service(name='manual', notify=[receiver.url], run=WEB | {'listen': ':8081'}))
    await_live(commits[0]), ship('0', name='manual', before=ECHO)

    def develop():
        if random.random() < 0.1:
            write('src/broken', ''), commits.append(merge('Break')), time.sleep(2), os.remove('src/broken')
        write('src/version', version := str(len(commits)))
        commits.append(merge('Change'))
        code, text = fw('where', commits[-1], '--wait', '100s')
        counts[f'where exits {code}'] += 1
        if code not in (0, 5) or code == 0 and serving(hosts) != [version] * len(hosts):
            wrong.append(f'where exits with {code} for version {version}, and hosts serve {serving(hosts)}: {text}')
        if random.random() < 0.1:
            counts[f'rollback exits {fw("rollback", "web")[0]}'] += 1
            time.sleep(3), until(lambda: fw('thaw', 'web', '--ship-again')[0] == 0, 120)
        receiver.up = random.random() > 0.1
        time.sleep(2)

    def deploy():
        web('out', key := f'ship-{len(ships)}', before=ECHO)
        codes = ships[key] = []
        while not codes or codes[-1] == 5 or 5 in codes and codes[-1] == 4 and len(codes) < 9 or random.random() < 0.2:
            codes.append(fw('ship', 'out', '-s', 'manual', '--key', key, '--reason', key, timeout=400)[0])
            counts[f'ship exits {codes[-1]}'] += 1
        time.sleep(2)

    def request():
        c = http.client.HTTPConnection(random.choice(hosts), random.choice([8080, 8081]), timeout=30)
        for _ in range(50):
            body = os.urandom(random.choice([4, 3000, 200000])).hex()
            counts['requests'] += 1
            try:
                c.request('POST', '/', body)
                need((answer := c.getresponse()).read().decode() == body, answer.status)
            except (NotStaged, OSError, http.client.HTTPException) as e:
                return wrong.append(f'a request failed: {e!r}')
            time.sleep(random.choice([0] * 30 + [0.999]))
    threads = [repeat(step) for step in (fault, develop, deploy, request, request, request)]
    time.sleep(int(CASE or 300))
    over.set(), [thread.join(400) for thread in threads]
    receiver.up = True
    time.sleep(130)

    for name in ('web', 'manual'):
        history = json.loads(must_fw('history', name, '--json', '--limit', '5000'))['rollouts'][::-1]
        due = [(r['id'], kind) for r in history for kind in [r['ending']['outcome'][8:].lower()] + ['withdrawn'] * ('withdrawal' in r)]
        got = [(h['rollout']['id'], h['type'][8:]) for h in dict(receiver.taken).values() if h.get('rollout', {}).get('service') == name]
        counts['webhooks'] += len(got)
        if sorted(got) != sorted(due) or [e for e in got if e[1] != 'withdrawn'] != [e for e in due if e[1] != 'withdrawn']:
            wrong.append(f'the webhooks of {name} differ from its history: {set(got) ^ set(due)}')
    for key, codes in ships.items():
        ran = [0 if r['ending']['outcome'] == 'OUTCOME_SUCCEEDED' else 3 for r in history if r['reason'] == key]
        if len(ran) > 1 or not {0, 3} & set(codes) <= set(ran) or ran and set(codes) <= {1, 4}:
            wrong.append(f'{key} exited with {codes}, and its rollouts ended as {ran}')
    for commit in commits:
        if statuses.get(commit, {}).get('state') != {'live': 'success', 'failed': 'failure'}.get(stage(commit), 'pending'):
            wrong.append(f'{commit} is {stage(commit)}, and the forge shows {statuses.get(commit)}')
    print(dict(counts), len(commits), 'commits', *wrong[:40], sep='\n')
    return bool(wrong)


main(scenario)
