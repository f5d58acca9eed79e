"""Judges a record of load.py against the promises: checker.py RECORD. Exits with 1 if one is broken. It uses nothing of the product's own checkers."""
import base64, collections, itertools, json, math, sys

REASONED = ('Rollback', 'Steer', 'ChangeNode', 'Approve', 'DeleteService', 'Freeze')
STAGES = {'one': ['h1', 'h2'], 'two': ['h3', 'h4']}
SOAK = 3
SUCCEEDED, NEVER, PARTS = 'OUTCOME_SUCCEEDED', math.inf, {'id', 'ending', 'withdrawal'}


def won(rollout):
    return rollout.get('ending', {}).get('outcome') == SUCCEEDED


def hosts_of(rollout, everybody):
    return STAGES.get(rollout.get('stage'), everybody)


class Record:
    def __init__(self, path):
        self.of, self.judged, self.broken = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in sorted((json.loads(line) for line in open(path) if line.endswith('\n')), key=lambda e: e['t']):
            if not e.get('open'):
                self.of[e['k']].append(e)
        self.zero, self.end = self.of['fleet'][0]['t'], min([e['t'] for e in self.of['last reads']], default=NEVER)
        self.healed = min([e['t'] for e in self.of['healed']], default=NEVER)
        self.hosts, self.ok = self.of['fleet'][0]['hosts'], [c for c in self.of['call'] if c['fate'] == 'ok']
        self.build = {e['v']: e['build'] for e in self.of['start']}
        self.mode = {self.build.get(e['v']): e['mode'] for e in self.of['version']}
        self.views = [(c['t'], r) for c in self.ok for r in [c['answer'], *c['answer'].get('rollouts', [])] if 'release' in r]
        self.views += [(c['t'], s['rollout']) for c in self.calls('Status/GetStatus') for s in c['answer'].get('services', []) if 'rollout' in s]
        self.views.sort(key=lambda view: view[0])
        self.final = {r['id']: r for t, r in self.views if t > self.end}
        self.first, self.known = {}, {}  # when each rollout, its ending and its withdrawal were first shown; and the fullest view of each
        for t, r in self.views:
            for part in PARTS & set(r):
                self.first.setdefault((r['id'], part), (t, r[part]))
            if PARTS & set(r) >= PARTS & set(self.known.get(r['id'], {})):
                self.known[r['id']] = r
        self.last_open = {r['id']: c['since'] for c in self.calls('ListRollouts') for r in c['answer'].get('rollouts', []) if 'ending' not in r}
        self.by_key = collections.defaultdict(list)
        for c in self.of['call']:
            if 'key' in c['body']:
                self.by_key[c['body']['key']].append(c)
        self.orders = [{'method': t[0]['method'], 'body': t[0]['body'], 'since': min(c['since'] for c in t), 'tries': t, 'refused': all(c['fate'] == 'refused' for c in t),
                        **next(({'t': c['t'], 'answer': c['answer']} for c in t if c['fate'] == 'ok'), {'t': NEVER})} for t in self.by_key.values()]
        self.secret = {base64.b64decode(o['body']['value']).decode(): o['answer']['version'] for o in self.given('SetSecret') if 'answer' in o}
        exits = {}
        for e in self.of['exit']:
            exits.setdefault((e['host'], e['pid']), e['t'])
        for e in self.of['start']:
            e['until'] = min([exits.get((e['host'], e['pid']), NEVER)] + [d['t'] for d in self.of['down'] if d['host'] == e['host'] and d['t'] > e['t'] - 0.3])
            e['service'], (e['setting'], _, secret) = e['v'].split('-')[0], e['password'].partition(' ')
            e['secret'] = self.secret.get(secret)

    def calls(self, method):
        return [c for c in self.ok if c['method'] == method]

    def given(self, method, **fields):
        """Returns the orders that may have run. Each has the time of its first try, and of its first confirmation if it had one."""
        return [o for o in self.orders if o['method'] == method and not o['refused'] and all(o['body'].get(k) == v for k, v in fields.items())]

    def shown(self, rollout, part):
        return self.first.get((rollout['id'], part), [NEVER])[0]

    def claim(self, promise, holds, t, *what):
        self.judged[promise] += 1
        if not holds:
            self.broken[promise].append(f'{t - self.zero:.1f} s: ' + ' '.join(map(str, what))[:420])

    def under(self, kinds, host, since, to):
        return any(e['since'] <= to and e['t'] >= since and host in e.get('hosts', [e.get('node')]) and e.get('kinds') != ['node'] for k in kinds for e in self.of[k])

    def may_be_cut_off(self, start):
        """L2: a host with nothing healthy and no permit starts its last good build."""
        return not any(s['host'] == start['host'] and s['service'] == start['service'] and s['t'] < start['t'] - 5 and s['until'] > start['t'] - 5 for s in self.of['start'])

    def endings(self):
        answered = [c['t'] for c in self.ok if '/' not in c['method']]
        outages = [(a, b) for a, b in itertools.pairwise(answered) if b - a > 3]  # L13: time without a majority does not count.
        for t, r in self.views:
            for part in {'ending', 'withdrawal'} & set(r):
                self.claim('B15 D6: an ending never changes', r[part] == self.first[r['id'], part][1], t, r['id'], r[part], self.first[r['id'], part][1])
        for i, r in self.known.items():
            t, deleted = self.shown(r, 'id'), r['service'] == 'roam' and any(o['t'] > self.shown(r, 'id') - 5 for o in self.given('DeleteService'))
            if not deleted and self.final:
                self.claim('B29 D48: what was shown stays', PARTS & set(r) <= set(self.final.get(i, {})), t, i)
            if 'ending' in r:
                self.claim('B12 D7: one ending, with a reason', won(r) or r['ending'].get('reason'), t, i)
            seen = self.last_open.get(i, 0)
            ran = seen - t - sum(max(0, min(b, seen) - max(a, t)) for a, b in outages)
            self.claim('B13 D4 D5: not seen running after the deadline', ran < int(r['policy']['deadlineMs']) / 1000, t, i, ran)
            if self.mode.get(r['release']['build']) in ('ok', 'slow') and not any(0 < self.shown(r, 'ending') - e['t'] < 45 for e in self.of['struck']):
                self.claim('B27 D1 E92: no sound release gets a verdict', 'VERDICT' not in r.get('ending', {}).get('cause', ''), t, r['service'], i, r.get('ending', {}).get('reason'))
            self.claim('E91: no rollout waits for the turns of a deleted service (CO153)', not r.get('ending', {}).get('reason', '').endswith(' 0 waiting') or
                       'roll back' not in r['ending']['reason'] or not any(o['since'] < t for o in self.given('DeleteService')), t, i, r.get('ending', {}).get('reason'))
        for c in self.calls('ListRollouts'):
            listed = c['answer'].get('rollouts', [])
            newest = max((int(r['accepted']['fleetMs']) for r in listed), default=0)
            stale = [r['id'] for r in listed for part in ('ending', 'withdrawal') if part not in r and self.shown(r, part) < c['since']]
            stale += [i for i, r in self.final.items() if r['service'] == c['body']['service'] and int(r['accepted']['fleetMs']) > newest and self.shown(r, 'id') < c['since'] and listed]
            self.claim('E10: reads are linearizable', not stale, c['t'], stale)
            self.claim('B11: one rollout at a time', all('ending' in r for r in listed[1:]), c['t'], c['body'])
        for c in self.calls('Status/GetStatus'):
            for s in c['answer'].get('services', []):
                if r := s.get('rollout'):
                    then = c['since'] - (int(c['answer'].get('ageMs', 0)) + int(s.get('withheldMs', 0))) / 1000 - 3
                    newer = [i for i, o in self.known.items() if o['service'] == r['service'] and int(o['accepted']['fleetMs']) > int(r['accepted']['fleetMs']) and self.shown(o, 'id') < then]
                    self.claim('E11: a status is as old as it says, within 3 s', not newer and ('ending' in r or self.shown(r, 'ending') > then), c['t'], c['at'], r['id'], newer, c['answer'].get('ageMs'))
        for c in self.calls('GetBuild'):
            if 'ready' in c['answer']:
                self.claim('B24 D35: a ready build names two stores', len(c['answer'].get('stores', [])) > 1, c['t'], c['answer'])

    def keys(self):
        audit = [r['what'] for c in self.calls('ListAudit') for r in c['answer']['records']]
        whole = not any(c['answer'].get('older') or any('dropped' in r for r in c['answer']['records']) for c in self.calls('ListAudit'))
        values, reads = {}, [c for c in self.calls('GetService') if c['body']['service'] == 'reg']
        for c in reads:
            version, value = c['answer']['fileVersion'], c['answer']['service']['run']['setting']
            self.claim('B11: a version has one value', values.setdefault(version, value) == value, c['t'], version)
        known = [(c['t'], c['answer']['fileVersion']) for c in reads]
        for o in self.orders:
            done, body = [c for c in o['tries'] if c['fate'] == 'ok'], o['body']
            if 'reason' in body and audit:
                times = sum(body['key'] in line for line in audit)
                least = whole and bool(done) and o['method'] != 'ChangeNode'  # A label that changes nothing need not be on record.
                self.claim('D52 E4 E6: the audit has a confirmed order once, and no refused one', least <= times <= (not o['refused']), o['since'], times, o['method'], body)
            for c in o['tries']:
                if done and c['fate'] == 'ok':
                    same = c['answer']['id'] == o['answer']['id'] if 'id' in o['answer'] else c['answer'].get('version') == o['answer'].get('version') if o['method'] == 'SetSecret' else c['answer'] == o['answer']
                    self.claim('E6: a repeat gets the first answer', same, c['t'], o['method'], c['answer'], o['answer'])
                elif done and c['fate'] == 'refused' and c['answer'].get('code') not in ('unavailable', 'unauthenticated'):
                    forgotten = body.get('service', 'roam') == 'roam' and any(d['since'] < c['t'] and d['t'] > o['since'] for d in self.given('DeleteService'))
                    self.claim('E4 E6: a confirmed order is never refused', forgotten, c['t'], o['method'], body, c['answer'])
            if 'ifFileVersion' in body:
                version, value = body['ifFileVersion'] + 1, body['service']['run']['setting']
                if done:
                    self.claim('E18 D48: one apply wins each version', values.setdefault(version, value) == value, o['t'], version)
                    known.append((o['t'], version))
                elif o['refused']:
                    self.claim('D37 E4: a refused order never runs', value not in values.values(), o['since'], value)
        for c in reads:
            self.claim('E10: reads are linearizable', c['answer']['fileVersion'] >= max((v for t, v in known if t < c['since']), default=0), c['t'], 'reg')
        for service in 'reg', 'app', 'gated':
            possible = self.given('SetSecret', service=service)
            made = [(o['since'], o['t'], o['answer']['version']) for o in possible if 'answer' in o]
            for since, t, version in made:
                self.claim('E26 E6: versions of a secret rise, one for each order', sum(v == version for *_, v in made) == 1 and
                           all(v < version for _, ended, v in made if ended < since) and version <= sum(o['since'] < t for o in possible), t, service, version)
        ships = collections.defaultdict(list)
        for c in self.of['command']:
            if c['args'][0] == 'ship':
                ships[c['key']].append(c)
        for tries in ships.values():
            last, build = tries[-1], self.build.get(tries[0]['v'])
            ordered = [i for i, r in self.known.items() if r['release']['build'] == build and r.get('reason') is None and not r.get('settingsOnly') and r.get('stage', 'one') == 'one']
            self.claim('E6 D38: a ship that is repeated makes one rollout', len(ordered) <= 1, last['t'], last['v'], ordered)
            if '--detach' not in last['args'] and last['code'] in (0, 3) and last['rollout'] in self.known and 'ending' in self.known[last['rollout']]:
                self.claim('E1 E3: the exit code is the ending', won(self.known[last['rollout']]) == (last['code'] == 0), last['t'], last)
            if all(c['code'] in (1, 2, 4) for c in tries):
                self.claim('D37 E2 E4: a refused ship never runs', not build, last['t'], last)
            if last['since'] > self.healed:
                self.claim('B23 B27 D4 E117: the healed fleet ships', last['code'] == 0, last['t'], last['v'], last['text'], self.known.get(last['rollout'], {}).get('ending'))
            if last['code'] == 4 and 'key' in last['text']:
                self.claim('E6: the repeat of a ship is no other order', 'different order' not in last['text'], last['t'], last)

    def starts(self):
        undone = {}  # by build: when the last of its rollouts was shown as undone
        for r in self.known.values():
            if not r.get('settingsOnly') and r.get('stage', 'one') == 'one':
                undone[r['release']['build']] = max(undone.get(r['release']['build'], 0), self.shown(r, 'withdrawal' if won(r) else 'ending'))
        for i, r in self.known.items():
            release, t = r['release'], self.shown(r, 'ending')
            self.claim('B19 D24 D27: no rollout of a build that was undone', undone.get(release['build'], NEVER) > self.shown(r, 'id') - 3 or t == self.shown(r, 'id'), self.shown(r, 'id'), r['service'], i)
            if won(r):
                self.claim('B21 D29: no bad build succeeds', self.mode.get(release['build']) in ('ok', 'slow'), t, i, self.mode.get(release['build']))
                ran = {s['host'] for s in self.of['start'] if (s['build'], s['setting'], s['secret']) == (release['build'], release['run']['setting'], release['run']['secret'])
                       and s['t'] < t and s['until'] > self.last_open.get(i, 0) - 5}
                named = set(r['ending'].get('ignored', []) + r['ending'].get('excluded', []))
                due = {h for h in hosts_of(r, self.hosts) if r['service'] != 'roam' or self.member(h, self.shown(r, 'id') - 15, t) is True}
                self.claim('B21 D29 D31 D32: every counted host ran a success', due <= ran | named and len(ran) >= r['ending'].get('healthyCount', 0), t, r['service'], i, due - ran, r['ending'])
            if r.get('stage') == 'two':
                before = [o for o in self.known.values() if o.get('stage') == 'one' and o['release']['sequence'] == release['sequence']]
                approvals = [o for o in self.given('Approve') if o['since'] < self.shown(r, 'id') and o['body']['rollout'] in [b['id'] for b in before]]
                self.claim('E80: a release enters a stage after the one before, and an approval', any(map(won, before)) and approvals, self.shown(r, 'id'), i, release, len(before))
                self.claim('E80 D3: a soak lasts', any(self.shown(r, 'id') - self.last_open.get(o['id'], 0) > SOAK for o in before), self.shown(r, 'id'), i)
        for o in self.given('Freeze'):
            service = o['body']['service']
            thawed = min((x['since'] for x in self.given('Thaw', service=service) if x['t'] > o['since']), default=NEVER)
            newest = {c['answer']['rollouts'][0]['id'] for c in self.calls('ListRollouts') if c['body']['service'] == service and o['t'] < c['since'] and c['t'] < thawed}
            self.claim('D48 E88: nothing sets out between a freeze and its thaw', len(newest) <= 1, o['since'], service, newest)
        for s in self.of['start']:
            host, service, t, excused = s['host'], s['service'], s['t'], self.may_be_cut_off(s)
            # A program that was frozen between its exec and its first line notes its start only at the thaw.
            t = min([t] + [e['since'] for e in self.of['frozen'] if e['node'] == host and e['kinds'] != ['node'] and -0.1 < t - e['t'] < 0.1])
            late = t - undone.get(s['build'], NEVER)
            good = any(won(r) and r['release']['build'] == s['build'] for r in self.known.values())
            self.claim('B18 B19 D17 D22: no start after a rollback' + ' (perhaps L2)' * (late > 0 and excused and good), late <= 0, t, host, s['v'], f'{late:.2f} s late')
            self.claim('B16 D9: only verified bytes run', not any(c['pid'] == s['pid'] for c in self.of['corrupt']), t, s)
            self.claim('D37 E4: no refused setting runs', any(o['body']['service']['run']['setting'] == s['setting'] and o['body']['service']['name'] == service for o in self.given('ApplyService')), t, s)
            if service == 'roam':
                self.claim('D14 E62: never two copies', not any(o['host'] == host and o['service'] == 'roam' and o['t'] < s['t'] < o['until'] for o in self.of['start']), t, s)
                self.claim('D17 E110: no start on a host that has left' + ' (perhaps L2)' * excused, self.member(host, t - 5, t) is not False, t, s)
                gone = [o for o in self.given('DeleteService') if o['t'] < t - 3 and any(v['v'] == s['v'] and v['t'] < o['since'] for v in self.of['version'])]
                self.claim('D17 E91: no start of a deleted service' + ' (perhaps L2)' * excused, not gone, t, s)
            if service == 'gated' and host in STAGES['two']:
                self.claim('E80: the second stage runs only builds that were approved', any(
                    self.known.get(o['body']['rollout'], {}).get('release', {}).get('build') == s['build'] and o['since'] < t for o in self.given('Approve')), t, s)
            if s['secret']:
                had = [(self.shown(r, 'ending'), self.shown(r, 'id'), r['release']['run']['secret']) for r in self.known.values() if r['service'] == service and won(r) and host in hosts_of(r, self.hosts)]
                newer = [v for ended, began, v in had if ended < t - 3 and v > s['secret'] and not any(o['since'] < t and o['t'] > began - 3 for o in self.given('Rollback', service=service, secret='pw'))]
                self.claim('E24 E25: a replaced secret does not return' + ' (perhaps L2)' * bool(newer and excused), not newer, t, host, s['v'], s['setting'], s['secret'], newer)
        for q in self.of['request']:
            if q['v']:
                self.claim('B20 D23: back within 60 s', q['since'] - undone.get(self.build[q['v']], NEVER) < 60, q['t'], q['host'], q['v'])
            if q['service'] != 'roam':
                self.claim('B17 B26 D11 D12 D39 E67: no failed request, but for 30 s after a fault of that machine',
                           q['v'] or self.under(['off', 'struck', 'frozen'], q['host'], q['since'] - 30, q['t']), q['t'], q['host'], q['service'], q['error'], f'{q["t"] - q["since"]:.1f} s')
        for e in self.of['found']:
            confirmed = sum(q['host'] == e['host'] and q['service'] == 'roam' and bool(q['v']) and q['t'] < e['t'] for q in self.of['request'])
            self.claim('B29 B30 E64: a program finds its confirmed writes', e['bytes'] >= confirmed, e['t'], e, confirmed)
        for e in self.of['died']:
            self.claim('B27: no node dies by itself', e['excused'], e['t'], e['node'], e['why'])

    def member(self, host, since, to):
        """Says whether a host had the label of `roam` all through a time, or None if that is open."""
        labels = sorted((o for o in self.given('ChangeNode', name=host) if o['since'] < to), key=lambda o: o['since'])
        return labels[-1]['body']['setLabels']['roam'] == 'yes' if labels and all(o['t'] < since for o in labels) else None

    def rests(self):
        for e in self.of['rest']:
            t = e['t']

            def given(method, t=t, **fields):
                return [o for o in self.given(method, **fields) if o['since'] < t]
            deleted = max((o['since'] for o in given('DeleteService')), default=0)
            former = {self.build.get(v['v']) for v in self.of['version'] if v['v'].startswith('roam') and v['t'] < deleted}
            self.claim('B13 B23 D33 E21 E117: the healed fleet comes to rest', e['calm'] and not any(e['waiting'].values()), t, e['waiting'], e['status'])
            for service, about in e['services'].items() if e['calm'] else []:
                rollouts, pending = e['rollouts'][service].get('rollouts', []), about.get('pendingSettings', {})
                for host in self.hosts:
                    running = [(build, *word.partition(' ')[::2]) for name, build, word in e['running'][host] if name == service]
                    standing = [r['release'] for r in rollouts if won(r) and 'withdrawal' not in r and r['release']['build'] not in former and host in hosts_of(r, self.hosts)]
                    if (member := service != 'roam' or self.member(host, t, t)) is not None:
                        self.claim('B1 B5 B20 B23 E91 E110: at rest a host runs the newest success that stands, once', [p[:2] for p in running] ==
                                   [(r['build'], r['run']['setting']) for r in standing[:member]], t, host, service, running, standing[:1])
                    said = [s['servingBuild'] for h in e['hosts'].get('hosts', []) if h['node']['name'] == host for s in h.get('services', []) if s['service'] == service and 'servingBuild' in s]
                    self.claim('B5: at rest `hosts` is exact', said == [p[0] for p in running], t, host, service, said, running)
                    if host == 'h1' and running:
                        last = max(given('ApplyService'), key=lambda o, s=service: o['since'] * (o['body']['service']['name'] == s))
                        racing = sum(o['t'] > last['since'] for o in given('ApplyService') if o['body']['service']['name'] == service) > 1
                        self.claim('E21 E22 D48: the last setting runs, or is listed', racing or running[0][1] == last['body']['service']['run']['setting'] or pending, t, service, running, last['body'])
                        newest = max((o['answer']['version'] for o in given('SetSecret', service=service) if 'answer' in o), default=None)
                        self.claim('E21 E22 E24 D48: the last secret runs, or is listed', self.secret.get(running[0][2]) == newest or pending, t, service, running, newest)
                        undoing = given('Rollback', service=service) + given('Steer') + [r for r in rollouts if 'VERDICT' in r.get('ending', {}).get('cause', '')]
                        self.claim('B27 E22: a fault alone rejects no change', not pending.get('rejected') or undoing, t, service, pending)


def judge(path):
    r = Record(path)
    r.endings(), r.keys(), r.starts(), r.rests()
    print(f'{len(r.of["fault"])} faults, {len(r.of["request"])} requests, {len(r.orders)} orders, {len(r.of["call"])} calls, {len(r.known)} rollouts:',
          dict(collections.Counter(x.get('ending', {}).get('cause', x.get('ending', {}).get('outcome')) for x in r.known.values())),
          'confirmed:', dict(collections.Counter(o['method'] for o in r.orders if 'answer' in o)))
    for promise, count in sorted(r.judged.items()):
        print('BROKEN' if r.broken[promise] else 'held  ', f'{promise} ({len(r.broken[promise])} of {count})', *('\n          ' + line for line in r.broken[promise][:6]))
    return any(r.broken.values())


if __name__ == '__main__':
    sys.exit(judge(sys.argv[1]))
