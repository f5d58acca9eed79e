"""Judges a record of load.py against the promises: checker.py RECORD. Exits with 1 if one is broken."""
import collections, json, math, sys

COUNTED, CANARIES, SUCCEEDED = ['h1', 'h2', 'h3'], ['h4', 'h5'], 'OUTCOME_SUCCEEDED'


class Record:
    def __init__(self, path):
        self.of, self.judged, self.broken = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in sorted((json.loads(line) for line in open(path) if line.endswith('\n')), key=lambda e: e['t']):
            self.of[e['k']].append(e)
        self.zero, self.first = self.of['fleet'][0]['t'], {}
        self.views = [(e['t'], r) for e in self.of['ListRollouts'] for r in e['answer'].get('rollouts', [])]
        self.end, self.final = next(((e['since'], {r['id']: r for r in e['answer']['rollouts']}) for e in self.of['ListRollouts'] if e['body']['limit'] > 4),
                                    (math.inf, {r['id']: r for _, r in self.views}))
        for t, r in self.views:
            for part in {'id', 'ending', 'withdrawal'} & set(r):
                self.first.setdefault((r['id'], part), (t, r[part]))
        self.has = {s['build']: set(s['has']) for s in self.of['start']}
        self.names = {c['id']: c['name'] for c in self.of['change']}
        self.bad = {c['name'] for c in self.of['change'] if c['does'] != 'ok'}

    def claim(self, promise, holds, t, *what):
        self.judged[promise] += 1
        if not holds:
            self.broken[promise].append(f'{t - self.zero:.1f} s: ' + ' '.join(map(str, what))[:400])

    def struck(self, host, since, to, kinds=('off', 'struck', 'frozen')):
        return any(e['since'] <= to and e['t'] >= since and host in e.get('hosts', [e.get('node')]) and e.get('kinds') != ['node'] for k in kinds for e in self.of[k])

    def endings(self):
        for t, r in self.views:
            for part in {'ending', 'withdrawal'} & set(r):
                self.claim('B15 D6: an ending never changes', r[part] == self.first[r['id'], part][1], t, r['id'])
            self.claim('B29 D48: what was shown stays', t > self.end or set(r) & {'id', 'ending', 'withdrawal'} <= set(self.final.get(r['id'], {})), t, r['id'])
        for e in self.of['ListRollouts']:
            for r in e['answer'].get('rollouts', []):
                self.claim('E10: reads are linearizable', all(p in r or self.first.get((r['id'], p), [math.inf])[0] > e['since'] for p in ('ending', 'withdrawal')), e['t'], r['id'])
                self.claim('B12 B13 D4 D5: not running after the deadline', 'ending' in r or e['since'] - self.first[r['id'], 'id'][0] < int(r['policy']['deadlineMs']) / 1000, e['t'], r['id'])
        for r in self.final.values():
            self.claim('B27 D1 E92: no sound build gets a verdict', 'VERDICT' not in r.get('ending', {}).get('cause', ''), self.first[r['id'], 'id'][0], r['service'], r.get('ending', {}).get('reason'))

    def stores_and_status(self):
        for e in self.of['refilled']:
            for build in e['ready']:
                self.claim('B24 D35 D36 E46: one store gives back every ready build', build not in e['lost'], e['t'], build)
        won = [(self.first[i, 'ending'][0], int(r['release']['sequence'])) for i, r in self.final.items() if r['service'] == 'app' and r.get('ending', {}).get('outcome') == SUCCEEDED]
        for e in self.of['status']:
            self.claim('E11: a status is as old as it says, within 3 s', all(n <= e['newest'] for t, n in won if t < e['since'] - e['age'] - 3), e['t'], e)

    def orders(self):
        audit = [r['what'] for e in self.of['ListAudit'] for r in e['answer']['records']]
        for o in self.of['told']:
            refused = o['code'] in (1, 2, 4) and o['tries'] == 1
            if audit and o['reasoned'] and o['t'] < self.end:
                times = sum(o['key'] in line for line in audit)
                self.claim('D37 D38 D52 E4 E6: a confirmed order ran once, and no refused one', (o['code'] in (0, 3)) <= times <= (not refused), o['t'], times, o)
            if o['args'][0] == 'ship':
                won = any(r.get('ending', {}).get('outcome') == SUCCEEDED and max(self.has.get(r['release']['build'], [''])) == o['name'] for r in self.final.values())
                self.claim('E1 E3: the exit code is the ending', o['code'] not in (0, 3) or won == (o['code'] == 0), o['t'], o)
                self.claim('B23 E117: the healed fleet ships', not o['last'] or won, o['t'], o)

    def programs(self):
        undone, before = {}, {}
        for i, r in self.final.items():
            build, won = r['release']['build'], r.get('ending', {}).get('outcome') == SUCCEEDED
            if not r.get('settingsOnly'):
                undone[build] = max(undone.get(build, 0), self.first.get((i, 'withdrawal' if won else 'ending'), [math.inf])[0])
            if won and r['service'] != 'fleetwave-agent':
                t = self.first[i, 'ending'][0]
                ran = {s['host'] for s in self.of['start'] if s['build'] == build and s['t'] < t}
                self.claim('B21 D29 D31: every host ran a success', ran >= set(COUNTED), t, i, ran)
        for s in self.of['start']:
            self.claim('B16 D9 E46 E49: the files are those that were built', s['whole'], s['t'], s)
            if s['host'] in COUNTED:
                self.claim('B18 B19 D17 D22: only the goal starts', s['t'] < undone.get(s['build'], 0) or s['t'] > self.end, s['t'], s)
                self.claim('D25 E77: a bad commit stays on canaries', not self.bad & set(s['has']), s['t'], s)
            if last := before.get((s['host'], s['service'])):
                if last['build'] != s['build'] and not any('disk' in e['what'] and s['host'] in e['on'] and last['t'] < e['t'] < s['t'] for e in self.of['fault']):
                    self.claim('E55: a changed file is not older', s['mtime'] >= last['mtime'], s['t'], s['host'], s['service'], s['mtime'] - last['mtime'])
            if any(h['pid'] == s['pid'] for h in self.of['handled']):
                before[s['host'], s['service']] = s
        for e in self.of['exit']:
            self.claim('E51: a program keeps its files', e.get('whole', True), e['t'], e)
        for e in self.of['died']:
            self.claim('B27: no node dies by itself', e['excused'], e['t'], e['node'], e['why'])
        for e in self.of['upgraded']:
            for host, agent in e['agents'].items():
                self.claim('E1 E131: an upgrade has reached every host', agent == e['v'] or any(host in x['on'] and 0 < e['t'] - x['t'] < 20 for x in self.of['fault']), e['t'], host, agent)

    def fronts(self):
        handled, born, answers = collections.Counter(h['name'] for h in self.of['handled']), {s['pid']: s['t'] for s in self.of['start']}, collections.defaultdict(list)
        for q in self.of['request']:
            self.claim('B17 B26 D11 D12 E56 E57 E58 E60 E67 E131: no request fails, but for 30 s after a fault of its machine',
                       not q['error'] or self.struck(q['host'], q['since'] - 30, q['t']), q['t'], q['host'], q['port'], q['error'], f'{q["t"] - q["since"]:.1f} s', 'reused' * q['reused'], handled[q['name']])
            self.claim('E57: a POST is passed on once', handled[q['name']] <= 1, q['t'], q)
            if q['by']:
                self.claim('D54 E51 E61: the right program answers, and has its files', (q['by']['host'], q['by']['service'], q['by']['files']) == (q['host'], q['service'], True), q['t'], q)
                earlier = answers[q['host'], q['service']]
                newer = [p for p in earlier[-30:] if p['t'] < q['since'] and born[p['by']['pid']] > born[q['by']['pid']]]
                self.claim('B11 D11 E56: one step moves all ports, for good', not newer, q['since'], q['host'], q['port'], q['by']['pid'], [(p['port'], p['by']['pid'], round(q['since'] - p['t'], 3)) for p in newer])
                earlier.append(q)
        for e in self.of['ListHosts']:
            for h in e['answer']['hosts']:
                for s in h.get('services', []):
                    if near := {q['by']['build'] for q in answers[h['node']['name'], s['service']] if abs(q['since'] - e['t']) < 4}:
                        self.claim('B5: `hosts` is exact at the end', s.get('servingBuild') in near, e['t'], s)

    def commits(self):
        for r in self.final.values():
            if self.of['trees'] and (tree := self.of['trees'][0]['of'].get(r['release'].get('commit'))) and (has := self.has.get(r['release']['build'])):
                lacking = {self.names.get(c) for c in r['release'].get('without', [])}
                self.claim('D43 E34: a release has what it says', has == set(tree) - lacking, self.first[r['id'], 'id'][0], r['id'], has ^ (set(tree) - lacking))
        live = {}
        for e in self.of['GetCommit']:
            name, stage = self.names[e['body']['commit']], e['answer'].get('stage')
            self.claim('D45 E36 E93: `where` blames only bad commits, and calls none of them live', stage not in (('live',) if name in self.bad else ('failed', 'reverted', 'dropped')), e['t'], name, stage, e['answer'].get('explanation'))
            self.claim('D42 E10: a live commit stays live', stage == 'live' or live.get(name, math.inf) > e['since'], e['t'], name, stage, e['answer'].get('explanation'))
            if stage == 'live':
                live.setdefault(name, e['t'])
        for q in self.of['request']:
            if q['by'] and q['service'] == 'app' and q['host'] in COUNTED and not self.struck(q['host'], q['since'] - 40, q['t']):
                lacking = {n for n, t in live.items() if t < q['since']} - self.has[q['by']['build']]
                self.claim('D42 D43 E30: hosts have what is live', not lacking, q['t'], q['host'], lacking)
        for e in self.of['settled']:
            for name, (stage, why) in e['where'].items():
                self.claim('B1 D40 D41 D44 E29 E37 E98: sound commits arrive, and bad ones are reverted',
                           (stage, name in e['tip']) == (('reverted', False) if name in self.bad else ('live', True)), e['t'], name, name in self.bad, stage, why)

    def webhooks(self):
        bodies, taken, ids, waiting = {}, set(), collections.defaultdict(set), {}
        for h in self.of['hook']:
            body = h['body']
            self.claim('E135: in order', h['id'] in bodies or waiting.get(h['path']) in taken | {None}, h['t'], h['id'])
            if h['id'] not in bodies:
                waiting[h['path']] = h['id']
            was = bodies.setdefault(h['id'], body)
            self.claim('E135: one id, one event', (was['type'], was.get('rollout', {}).get('id')) == (body['type'], body.get('rollout', {}).get('id')), h['t'], h['id'])
            if h['code'] == 200:
                taken.add(h['id'])
            if r := body.get('rollout'):
                ids[r['id'], body['type']].add(h['id'])
        for i, r in self.final.items():
            outcome = r.get('ending', {}).get('outcome')
            if outcome and r['service'] != 'fleetwave-agent':
                for kind, due in {'succeeded': outcome == SUCCEEDED, 'rolled_back': outcome != SUCCEEDED, 'withdrawn': 'withdrawal' in r}.items():
                    self.claim('E135: each ending is sent, under one id', len(ids[i, 'rollout.' + kind]) == due, self.first[i, 'ending'][0], i, kind)


def judge(path):
    r = Record(path)
    r.endings(), r.stores_and_status(), r.orders(), r.programs(), r.fronts(), r.commits(), r.webhooks()
    print({k: len(r.of[k]) for k in ('fault', 'request', 'told', 'change', 'start', 'hook', 'upgraded')}, f'{len(r.bad)} bad commits',
          dict(collections.Counter((x['service'], x.get('ending', {}).get('cause', x.get('ending', {}).get('outcome'))) for x in r.final.values())))
    for promise, count in sorted(r.judged.items()):
        print('BROKEN' if r.broken[promise] else 'held  ', f'{promise} ({len(r.broken[promise])} of {count})', *('\n          ' + line for line in r.broken[promise][:8]))
    return any(r.broken.values())


if __name__ == '__main__':
    sys.exit(judge(sys.argv[1]))
