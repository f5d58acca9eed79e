"""Is load.py for what that lacks: a branch, stages, secrets, variables, shards, a comparison, upgrades of the agents and a restore. whole_checker.py judges the record.

    whole.py CHECKOUT/bin/fleetwave [--keep FOLDER] [seed=1] [rounds=3] [seconds=60] [faults=plain,hosts,...] [gap=8] [slack=1] [upgrade=0] [restore=0] [bad=1] [turns=0]

`staged` follows a branch through three stages, with a soak and an approval. `shard` is shipped by hand, is stopped first, has two shards of four
replicas, and a comparison. Both have a secret and a variable. Every order is given with the command line. Each round is a storm, and then a calm in which
an operator only thaws, resumes and approves. With restore=1 the controllers are restored from a backup in the middle of each storm but the first.
With turns=1 `staged` is stopped first too, under a `max_unavailable` of one, and with turns=2 under bounds for each shard. Programs then take a second to start.
"""
import itertools, json, os, random, shutil, subprocess, threading, time, traceback

import load
from load import FAULTS, OPT, Nemesis, Recorded
from harness.network import CHECK, background, machines, now, play, restore_backup
from harness.rig import BINARY, PYTHON, need, until, write
import whole_checker
from whole_checker import SHARD, STAGE

load.PORTS.clear(), load.PORTS.update(staged=8080, shard=8081)
PORTS, TURNS = load.PORTS, int(OPT.get('turns', 0))


def brief(value):
    if isinstance(value, list):
        return [brief(item) for item in value]
    if not isinstance(value, dict):
        return value
    return {k: {'setting': v.get('env', {}).get('SETTING'), 'secret': v.get('secrets', {}).get('PASSWORD', {}).get('id')} if k == 'run' else brief(v)
            for k, v in value.items() if k not in ('publicKey', 'token')}


load.brief = brief


class Team:
    def __init__(self, f, seed):
        self.f, self.r, self.numbers, self.bad, self.head = f, random.Random(seed), itertools.count(1), int(OPT.get('bad', 1)), None

    def say(self, *args, stdin='', timeout=40, **about):
        began = now()
        try:
            done = subprocess.run([BINARY, *args, '--identity', 'keys/admin'], input=stdin, text=True, capture_output=True, timeout=timeout, env=self.f.environment('operator'))
            code, text = done.returncode, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            code, text = None, ''
        self.f.note('said', since=began, args=args, code=code, text=text if len(text) < 1200 else text[:600] + text[-600:], **about)
        return code, text

    def file(self, name):
        f = self.f
        spec = {'name': name, 'hosts': {}, 'run': {
            'command': './prog', 'listen': f':{PORTS[name]}', 'user': 'root', 'drain': '10s', 'health': {'http': '/healthz', 'timeout': '10s'},
            'env': {'JOURNAL': f'{f.dir}/record.jsonl', 'HOMES': f'{f.dir}/home', 'SETTING': 's0', 'PASSWORD': {'secret': 'pw'}}}}
        if name == 'staged':
            spec |= {'source': {'repository': f'{f.dir}/repo', 'build': 'cp -r src out', 'output': 'out', 'poll': '500ms'},
                     'rollout': {'waves': [50, 100], 'bake': '1s', 'deadline': '45s'},
                     'stages': [{'name': 'first', 'hosts': {'name': [h for h in STAGE if STAGE[h] == 0]}},
                                {'name': 'second', 'hosts': {'name': [h for h in STAGE if STAGE[h] == 1]}, 'soak': '3s'}, {'name': 'last', 'approval': True}]}
            if TURNS:
                spec['run'] |= {'replace': 'stop-first', 'home': 'read-only'}
                spec['rollout'] |= {'max_unavailable': 1} if TURNS == 1 else {'max_unavailable': {'per': {'shard': 1}}, 'min_healthy': {'shard': 2}}
        else:
            spec['run'] |= {'replace': 'stop-first', 'home': 'read-only'}
            spec['rollout'] = {'waves': [25, 100], 'bake': '2s', 'deadline': '70s', 'max_unavailable': {'per': {'shard': 2}}, 'min_healthy': {'shard': 2},
                               'compare': [{'name': 'worse', 'command': f'{f.dir}/compare', 'looks_back': '0s'}]}
        write(f'{name}.yaml', json.dumps(spec))
        return f'{name}.yaml'

    def mode(self, plain):
        return self.r.choice([('slow', 1000) if TURNS else ('ok', 0)] * 12 + [('crash', 0), ('die', 600)] * (self.bad and not plain))

    def commit(self, plain=False):
        version = f'staged-{next(self.numbers)}'
        self.head = self.f.commit(version, *self.mode(plain)), version
        self.f.push(), self.f.note('merged', commit=self.head[0], v=version)

    def ship(self, plain=False):
        version = f'shard-{next(self.numbers)}' + 'w' * (self.bad and not plain and self.r.random() < 0.15)
        folder = self.f.build(version, *self.mode(plain))
        code, _ = self.say('ship', 'shard', folder, *['--if-idle'] * (not plain and self.r.random() < 0.8), timeout=150, v=version)
        shutil.rmtree(folder)
        return code == 0

    def secret(self, service, first=False):
        value, key = f'p{next(self.numbers)}', self.f.key()
        for _ in range(6):
            if self.say('secret', 'set', service, 'pw', '--key', key, '--json', stdin=value, value=value, service=service)[0] in (0, 4):
                break

    def order(self, service):
        dice, host, say = self.r.random(), self.r.choice(self.f.hosts), self.say
        if dice < 0.16:
            self.secret(service)
        elif dice < 0.30:
            say('set', service, f'SETTING={(value := f"s{next(self.numbers)}")}', '--detach', '-m', 'x', value=value, service=service)
        elif dice < 0.40:
            listed = self.f.read('ListRollouts', service=service, limit=4).get('rollouts', [])
            say('rollback', service, '-m', 'x', *['--rollout', self.r.choice(listed)['id']] if listed and self.r.random() < 0.6 else [], service=service)
        elif dice < 0.45:
            if earlier := self.f.read('GetService', service=service).get('earlierReleases'):
                say('rollback', service, '-m', 'x', '--to', self.r.choice(earlier[:3])['rollout'], service=service)
        elif dice < 0.51:
            say('rollback', service, '-m', 'x', '--secret', 'pw', service=service)
        elif dice < 0.55:
            say('abort', service, '-m', 'x', service=service)
        elif dice < 0.59:
            say('pause', service, '-m', 'x', service=service), time.sleep(self.r.uniform(0, 5)), say('resume', service, '--all', '-m', 'x', service=service)
        elif dice < 0.64:
            say('restart', service, '-m', 'x', '--detach', service=service)
        elif dice < 0.72:
            say('pin', service, host, '-m', 'x', service=service, host=host)
        elif dice < 0.84:
            if pinned := [h for p in (self.f.read('Status/GetStatus', service=service).get('services') or [{}])[0].get('pins', []) for h in p.get('names', [])]:
                say('unpin', service, host := self.r.choice(pinned), '-m', 'x', service=service, host=host)
        elif dice < 0.88:
            say('hosts', 'drain', host, '--for', '8s', '-m', 'x', host=host)
        elif dice < 0.91 and service == 'staged':
            say('freeze', service, '-m', 'x', service=service), time.sleep(self.r.uniform(0, 6))

    def tend(self):
        """Does what the fleet waits for a person to do. Returns whether there was nothing."""
        idle = True
        for service in PORTS:
            about = self.f.read('GetService', service=service)
            if about.get('frozenBecause'):
                idle = False
                if self.say('thaw', service, '--all', '-m', 'x', service=service)[0] == 4 and service == 'staged':
                    self.commit(True)
            if service == 'staged' and about.get('stages', [{}])[-1].get('waiting'):
                idle = self.say('approve', service, '-m', 'x', '--rollout', about['stages'][-1]['waiting'][-1].get('rollout', ''), '--json', service=service)[0] != 0 and idle
        return idle

    def watcher(self):
        service = self.r.choice(list(PORTS))
        self.f.read('ListRollouts', service=service, limit=5)
        if self.head and self.r.random() < 0.5:
            self.f.read('GetCommit', commit=self.head[0])

    def upgrade(self):
        self.say('upgrade', path := self.f.agent(f'agent-{next(self.numbers)}'), '--waves', '50,100', '--bake', '1s', timeout=150), os.remove(path)

    def rest(self):
        f, since = self.f, now()

        def view():
            idle, services, hosts = self.tend(), [f.ask('GetService', service=s) for s in PORTS], f.ask('ListHosts').get('hosts', [])
            busy = [s for s in services if not s or s.get('activeRollout') or s.get('restart') or s.get('secretIsDue') or s.get('pendingSettings', {}).get('rollOut')]
            astray = [h for h in hosts if not h.get('present') or h['node'].get('drain') or
                      any(s.get('goalBuild') and (not s.get('healthy') or s['goalBuild'] != s.get('servingBuild')) for s in h.get('services', []))]
            return idle and hosts and not busy and not astray
        calm, end = now(), now() + 200
        while now() < min(calm + 12, end):
            calm = calm if view() else now()
            time.sleep(1)
        running = {h: [[f.variable(p, v) for v in ('FLEETWAVE_SERVICE', 'FLEETWAVE_BUILD', 'SETTING', 'PASSWORD')] for p in f.processes(h, 'program')] for h in f.hosts}
        f.note('rest', since=since, calm=now() >= calm + 12, running=running, head=self.head, where=f.where(self.head[0]), hosts=f.read('ListHosts'),
               services={s: f.read('GetService', service=s) for s in PORTS}, statuses={s: (f.read('Status/GetStatus', service=s).get('services') or [{}])[0] for s in PORTS},
               rollouts={s: f.read('ListRollouts', service=s, limit=1000) for s in PORTS}, status={s: f.fw('status', s, lines=0)[1] for s in PORTS}, waiting=f.why_waiting())


def scenario(f):
    seed, groups = int(OPT.get('seed', 1)), OPT.get('faults', 'plain,hosts,sick,links,clocks,relays').split(',')
    random.seed(seed)
    team, nemesis, faults, slack = Team(f, seed), Nemesis(f, seed), sum((FAULTS.get(g, []) for g in groups), []), float(OPT.get('slack', 1))

    def keep(task, gap, end):
        def loop():
            while not end.wait(random.uniform(0.3, 1.7) * gap):
                try:
                    task()
                except Exception:
                    traceback.print_exc()
        return background(loop)

    os.link('record.jsonl', 'logs/record.jsonl'), f.note('options', turns=TURNS)
    source = open(f'{CHECK}/prog.c').read().replace(r'%s\"}\n",', r'%s\",\"setting\":\"%s\"}\n",', 1).replace('getenv("PASSWORD") ?: ""', 'getenv("PASSWORD") ?: "", getenv("SETTING")')
    machines.sh('cc -pthread -o tools/prog -x c - -ldl', input=source)
    write('compare', f'#!{PYTHON} -S\nimport json, sys\nsys.exit(\'w","build":"\' + json.load(sys.stdin)["new"]["build"] in open("{f.dir}/record.jsonl").read())\n', 0o755)
    shutil.copy(BINARY, 'tools/stripped')
    for host in f.hosts:
        f.do('hosts', 'label', host, '--set', f'shard={SHARD[host]}', '-m', 'x', lines=0)
    team.commit(True)
    for service in PORTS:
        team.secret(service), f.do('apply', team.file(service), lines=3)
    if {'disks', 'majority'} & set(groups):
        f.power_off(*(some := sorted(f.wanted))), [f.snapshot(n) for n in some], f.start(*some), f.get('ListHosts')
    need(team.ship(True), 'the first ship failed')
    need(until(lambda: team.tend() and all(len(f.processes(h, 'program')) == 2 for h in f.hosts), 90, 1), 'the first commit did not arrive: ' + f.fw('status', lines=0)[1])
    time.sleep(3)
    for host, service in itertools.product(f.hosts, PORTS):
        keep(lambda h=host, s=service: f.client(h, s), 0.6, threading.Event())
    keep(team.watcher, 0.3, threading.Event())
    for number in range(int(OPT.get('rounds', 3))):
        over, seconds = threading.Event(), int(OPT.get('seconds', 60))
        restoring = number and int(OPT.get('restore', 0))
        tasks = [(team.commit, 12), (team.ship, 14), (lambda: team.order('staged'), 3), (lambda: team.order('shard'), 5), (team.tend, 5)]
        threads = [keep(task, gap * slack, over) for task, gap in tasks + [(team.upgrade, 20)] * int(OPT.get('upgrade', 0))]
        threads += [keep(lambda: getattr(nemesis, nemesis.r.choice(faults))(), float(OPT.get('gap', 8)), over) for _ in range(2) if faults]
        time.sleep(seconds / 2)
        if restoring:
            need(until(lambda: team.say('backup', 'fleet.backup')[0] == 0, 60, 1), 'no backup')
        time.sleep(seconds / 2)
        over.set()
        if restoring:
            until(lambda: not nemesis.busy, 60)
            with f.span('restoring'), f.span('off', hosts=f.controllers):
                restore_backup(f)
            [t.join() for t in threads]
            for service in PORTS:  # The manual's first step.
                last = [e for e in map(json.loads, open('record.jsonl')) if e['k'] == 'said' and e['args'][0] == 'secret' and e['service'] == service][-1]
                team.say('secret', 'set', service, 'pw', '--json', stdin=last['value'], value=last['value'], service=service, again=True)
            until(lambda: team.say('keep', '--thaw', '-m', 'x')[0] == 0, 60, 3)
            os.remove('fleet.backup')
        [t.join() for t in threads]
        if random.random() < 0.5:
            team.commit(True)
        team.rest()
    f.note('healed')
    team.commit(True), team.ship(True), team.rest()
    f.note('last reads')
    [until(lambda: f.read('ListRollouts', service=s, limit=1000), 30) for s in PORTS]  # noqa: B023
    return whole_checker.judge('record.jsonl')


play(scenario, Recorded, hosts=8, builders=1, disks='csrh', wired='csrh')
