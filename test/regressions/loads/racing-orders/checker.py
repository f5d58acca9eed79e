"""Judges a record of load.py against the promises: checker.py RECORD. Exits with 1 if one is broken. It uses nothing of the product's own checkers."""
import base64, collections, json, sys

SUCCEEDED, NEVER = 'OUTCOME_SUCCEEDED', float('inf')


def encoded(text):
    return base64.b64encode(text.encode()).decode()


class Record:
    def __init__(self, path):
        self.of, self.judged, self.broken = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in sorted((json.loads(line) for line in open(path) if line.endswith('\n')), key=lambda e: e['t']):
            self.of[e['k']].append(e)
        self.zero, self.end = self.of['fleet'][0]['t'], self.of['last reads'][0]['t']
        self.hosts, self.ok = self.of['fleet'][0]['hosts'], [c for c in self.of['call'] if c['fate'] == 'ok']
        self.build = {e['v']: e['build'] for e in self.of['start']}
        self.views = [(e['t'], e['rollout']) for e in self.of['rollout']]
        self.views += [(c['t'], r) for c in self.ok for r in [c['answer'], *c['answer'].get('rollouts', [])] if 'release' in r]
        self.views.sort(key=lambda view: view[0])
        self.final = {r['id']: r for t, r in self.views if t > self.end}
        self.first = {}  # when each rollout, its ending and its withdrawal were first shown
        for t, r in self.views:
            for part in {'id', 'ending', 'withdrawal'} & set(r):
                self.first.setdefault((r['id'], part), (t, r[part]))
        self.last_open = {r['id']: c['since'] for c in self.calls('ListRollouts') for r in c['answer'].get('rollouts', []) if 'ending' not in r}
        self.by_key = collections.defaultdict(list)
        for c in self.of['call']:
            if 'key' in c['body']:
                self.by_key[c['body']['key']].append(c)
        exits = {}
        for e in self.of['exit']:
            exits.setdefault((e['host'], e['pid']), e['t'])
        for e in self.of['start']:
            e['until'] = min([exits.get((e['host'], e['pid']), NEVER)] + [d['t'] for d in self.of['down'] if d['host'] == e['host'] and d['t'] > e['t'] - 0.3])

    def calls(self, method):
        return [c for c in self.ok if c['method'] == method]

    def claim(self, promise, holds, t, *what):
        self.judged[promise] += 1
        if not holds:
            self.broken[promise].append(f'{t - self.zero:.1f} s: ' + ' '.join(map(str, what))[:330])

    def under(self, kinds, host, since, to):
        return any(e['since'] <= to and e['t'] >= since and host in e.get('hosts', [e.get('node')]) and e.get('kinds') != ['node'] for k in kinds for e in self.of[k])

    def endings(self):
        for t, r in self.views:
            for part in {'ending', 'withdrawal'} & set(r):
                self.claim('B15 D6: an ending never changes', r[part] == self.first[r['id'], part][1], t, r['id'], r[part], self.first[r['id'], part][1])
            if r['service'] in ('app', 'db'):
                self.claim('B29 D48: what was shown stays', set(r) & {'id', 'ending', 'withdrawal'} <= set(self.final.get(r['id'], {})), t, r['id'])
        for r in self.final.values():
            t = self.first[r['id'], 'id'][0]
            self.claim('B12 D7: one ending, with a reason', r.get('ending', {}).get('outcome') == SUCCEEDED or r.get('ending', {}).get('reason'), t, r['id'])
            self.claim('B13 D4 D5: not seen running after the deadline', self.last_open.get(r['id'], 0) - t < int(r['policy']['deadlineMs']) / 1000, t, r['id'], self.last_open.get(r['id'], 0) - t)
        for c in self.calls('ListRollouts'):
            listed = c['answer'].get('rollouts', [])
            newest = max((int(r['accepted']['fleetMs']) for r in listed), default=0)
            stale = [r['id'] for r in listed for part in ('ending', 'withdrawal') if part not in r and self.first.get((r['id'], part), [NEVER])[0] < c['since']]
            stale += [i for i, r in self.final.items() if r['service'] == c['body']['service'] and int(r['accepted']['fleetMs']) > newest and self.first[i, 'id'][0] < c['since']]
            self.claim('E10: reads are linearizable', not stale, c['t'], stale)
        for c in self.calls('GetBuild'):
            if 'ready' in c['answer']:
                self.claim('B24 D35: a ready build names two stores', len(c['answer'].get('stores', [])) > 1, c['t'], c['answer'])

    def orders(self):
        audit = [r['what'] for c in self.calls('ListAudit') for r in c['answer']['records']]
        values = {}
        for c in (reads := self.calls('GetService')):
            version, value = c['answer']['fileVersion'], c['answer']['service']['run']['env']['V']
            self.claim('B11: a version has one value', values.setdefault(version, value) == value, c['t'], version)
        known, made = [(c['t'], c['answer']['fileVersion']) for c in reads], []
        for key, tries in self.by_key.items():
            c, done, refused = tries[0], [c for c in tries if c['fate'] == 'ok'], all(c['fate'] == 'refused' for c in tries)
            if 'reason' in c['body']:
                times = sum(key in line for line in audit)
                self.claim('D52 E4 E6: the audit has a confirmed order once, and no refused one', times <= (not refused) and times >= bool(done), c['t'], times, c['body'])
            if len(done) > 1 and c['method'] != 'ChangeNode':  # OR28
                self.claim('E6: a repeat gets the first answer', len({(d['answer'].get('id'), d['answer'].get('version')) for d in done}) == 1, c['t'], c['body'])
            for later in tries:
                if done and later['since'] > done[0]['t'] and later['fate'] == 'refused':
                    self.claim('E6: a repeat gets the first answer' + ' (see OR23)' * (c['method'] == 'SetSecret'), later['answer'].get('code') in ('unavailable', 'unauthenticated'), later['t'], later['method'], later['answer'])
            if 'ifFileVersion' in c['body']:
                version, value = c['body']['ifFileVersion'] + 1, c['body']['service']['run']['env']['V']
                if done:
                    self.claim('E18 D48: one apply wins each version', values.setdefault(version, value) == value, c['t'], version)
                    known.append((done[0]['t'], version))
                elif refused:
                    self.claim('D37 E4: a refused order never runs', value not in values.values(), c['t'], value)
            if done and c['body'].get('name') == 'counter':
                made.append((c['since'], done[0]['t'], done[0]['answer']['version']))
        for c in reads:
            self.claim('E10: reads are linearizable', c['answer']['fileVersion'] >= max((v for t, v in known if t < c['since']), default=0), c['t'], 'reg')
        possible = [t[0]['since'] for t in self.by_key.values() if t[0]['body'].get('name') == 'counter' and any(c['fate'] != 'refused' for c in t)]
        for since, t, version in made:
            self.claim('E26 E6: versions of a secret rise, one for each order', sum(v == version for *_, v in made) == 1 and
                       all(v < version for _, ended, v in made if ended < since) and version <= sum(s < t for s in possible), t, version)
        for c in self.of['command']:
            if c['args'][0] == 'ship' and '--detach' not in c['args'] and c['code'] in (0, 3):
                self.claim('E1 E3: the exit code is the ending', (self.final.get(c['rollout'], {}).get('ending', {}).get('outcome') == SUCCEEDED) == (c['code'] == 0), c['t'], c)
            if c['args'][0] == 'ship' and c['code'] in (1, 2, 4):
                self.claim('D37 E4: a refused order never runs', c['v'] not in self.build, c['t'], c)
            if (c['v'] or '').endswith('-last'):
                self.claim('B23 B27 E117: the healed fleet ships', c['code'] == 0, c['t'], c['v'], c['code'], c['text'], self.final.get(c['rollout'], {}).get('ending', {}).get('reason'))

    def hosts_follow(self):
        mode = {self.build.get(e['v']): e['mode'] for e in self.of['version']}
        undone = {}  # by build: when the last of its rollouts was shown as undone
        for i, r in self.final.items():
            build, ending = r['release']['build'], r.get('ending', {})
            if not r.get('settingsOnly'):
                undone[build] = max(undone.get(build, 0), self.first.get((i, 'withdrawal' if ending.get('outcome') == SUCCEEDED else 'ending'), [NEVER])[0])
            t = self.first.get((i, 'ending'), [NEVER])[0]
            if ending.get('outcome') == SUCCEEDED:
                self.claim('B21 D29: no bad build succeeds', mode.get(build) in ('ok', 'slow'), t, i, mode.get(build))
                for host in self.hosts:
                    since = self.last_open.get(i, 0) - 3
                    ran = any(s['host'] == host and s['build'] == build and s['t'] < t and s['until'] > since for s in self.of['start'])
                    self.claim('B21 D29 D31: every host ran a success', ran or self.under(['excluded'], host, self.first[i, 'id'][0] - 5, t), t, i, host)
            elif build in self.build.values() and mode[build] in ('ok', 'slow'):
                self.claim('B27 D1: no sound build gets a verdict', 'VERDICT' not in ending.get('cause', ''), t, i, ending.get('reason'))
        for s in self.of['start']:
            late = s['t'] - undone.get(s['build'], -NEVER)
            excused = any('withdrawal' in r and r['release']['build'] == s['build'] for r in self.final.values()) and self.under(['off', 'struck'], s['host'], s['t'] - 30, s['t'] - 5)
            self.claim('B18 B19 D17 D22: no start after a rollback' + ' (perhaps L2)' * (excused and late > 0), late <= 0, s['t'], s['host'], s['v'], f'{late:.2f} s late')
            self.claim('B16 D9: only verified bytes run', not any(c['pid'] == s['pid'] for c in self.of['corrupt']), s['t'], s)
            if s['v'].startswith('db'):
                self.claim('D14 E62: never two copies', not any(o['host'] == s['host'] and o['v'].startswith('db') and o['t'] < s['t'] < o['until'] for o in self.of['start']), s['t'], s)
        for q in self.of['request']:
            if q['v']:
                self.claim('B20 D23: back within 60 s', q['since'] - undone.get(self.build[q['v']], NEVER) < 60, q['t'], q['host'], q['v'])
            self.claim('B17 B26 D12 D39: no failed request, but for 30 s after a fault of that machine',
                       q['v'] or self.under(['off', 'struck', 'frozen'], q['host'], q['since'] - 30, q['t']), q['t'], q['host'], q['service'], q['error'], f'{q["t"] - q["since"]:.1f} s')
        for e in self.of['found']:
            confirmed = sum(q['host'] == e['host'] and q['service'] == 'db' and bool(q['v']) and q['t'] < e['t'] for q in self.of['request'])
            self.claim('B29 E64: a program finds its confirmed writes', e['bytes'] >= confirmed, e['t'], e, confirmed)
        for c in self.calls('ListHosts'):
            for h in c['answer']['hosts']:
                for s in h.get('services', []):
                    for q in [q for q in self.of['request'] if (q['host'], q['service']) == (h['node']['name'], s['service'])][-1:]:
                        self.claim('B5: `hosts` is exact at the end', s.get('servingBuild') == self.build.get(q['v']), c['t'], s, q)
        for e in self.of['oldest']:
            self.claim('D35 E46 E48: one store gives the oldest kept release back', e['back'], e['t'], e['build'])
        for e in self.of['died']:
            self.claim('B27: no node dies by itself', e['excused'], e['t'], e['node'], e['why'])


def judge(path):
    r = Record(path)
    r.endings(), r.orders(), r.hosts_follow()
    print(f'{len(r.of["fault"])} faults, {len(r.of["request"])} requests, {len(r.by_key)} orders, {len(r.of["call"])} calls, {len(r.final)} rollouts:',
          dict(collections.Counter(x.get('ending', {}).get('cause', x.get('ending', {}).get('outcome')) for x in r.final.values())))
    for promise, count in sorted(r.judged.items()):
        print('BROKEN' if r.broken[promise] else 'held  ', f'{promise} ({len(r.broken[promise])} of {count})', *('\n          ' + line for line in r.broken[promise][:6]))
    return any(r.broken.values())


if __name__ == '__main__':
    sys.exit(judge(sys.argv[1]))
