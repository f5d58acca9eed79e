"""Judges a record of load.py against the promises: checker.py RECORD. Exits with 1 if one is broken, but for those that name a known bug. It uses nothing of the product's own checkers."""
import collections, itertools, json, math, sys

REASONED = ('Rollback', 'Steer', 'ChangeNode', 'Pin', 'Unpin', 'HandOver', 'LiftBar', 'Restart', 'StartRollout')
RACK = {f'h{i}': 'aabb'[(i - 1) // 2] + 'ew'[(i - 1) % 2] for i in range(1, 9)}
CONTROL = ['r1', 'r2', 'c1', 'c2', 'c3', 'c4', 'c5']
FAULTS = ['off', 'troubled', 'killed', 'struck']
NEVER, PARTS, DRAIN = math.inf, {'id', 'ending', 'withdrawal'}, 5.5


def won(r):
    return r.get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED'


def code(r):
    return r['release']['build'], r['release']['run']['setting']


def is_restart(r):
    return 'restart' in r or 'restart' in r['release']


class Record:
    def __init__(self, events):
        self.of, self.judged, self.broken = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in sorted(events, key=lambda e: e['t']):
            if not e.get('open'):
                self.of[e['k']].append(e)
        fleet = self.of['fleet'][0]
        self.zero, self.wall, self.hosts = fleet['t'], fleet['wall'], fleet['hosts']
        self.end, self.healed = (min([e['t'] for e in self.of[k]], default=NEVER) for k in ('last reads', 'healed'))
        self.ok = [c for c in self.of['call'] if c['fate'] == 'ok']
        self.build = {e['v']: e['build'] for e in self.of['start']}
        self.mode = {self.build.get(e['v']): e['mode'] for e in self.of['version']}
        self.views = [(c['t'], r) for c in self.ok for r in [c['answer'], *c['answer'].get('rollouts', [])] if 'release' in r and 'policy' in r]
        self.views += [(c['t'], s['rollout']) for c in self.calls('Status/GetStatus') for s in c['answer'].get('services', []) if 'rollout' in s]
        self.views.sort(key=lambda view: view[0])
        self.final = {r['id']: r for t, r in self.views if t > self.end}
        self.first, self.known = {}, {}
        for t, r in self.views:
            for part in PARTS & set(r):
                self.first.setdefault((r['id'], part), (t, r[part]))
            if PARTS & set(r) >= PARTS & set(self.known.get(r['id'], {})):
                self.known[r['id']] = r
        self.last_open = {r['id']: c['since'] for c in self.calls('ListRollouts') for r in c['answer'].get('rollouts', []) if 'ending' not in r}
        by_key = collections.defaultdict(list)
        for c in self.of['call']:
            if 'key' in c['body']:
                by_key[c['body']['key']].append(c)
        self.orders = [{'method': t[0]['method'], 'body': t[0]['body'], 'since': min(c['since'] for c in t), 'tries': t, 'refused': all(c['fate'] == 'refused' for c in t),
                        **next(({'t': c['t'], 'answer': c['answer']} for c in t if c['fate'] == 'ok'), {'t': NEVER})} for t in by_key.values()]
        exits = {}
        for e in self.of['exit']:
            exits.setdefault((e['host'], e['pid']), e['t'])
        for e in self.of['start']:
            booted = max([o['t'] for o in self.of['off'] if e['host'] in o['hosts'] and o['t'] < e['t']], default=0)
            e['until'] = min([exits.get((e['host'], e['pid']), NEVER)] + [d['t'] for d in self.of['down'] if d['host'] == e['host'] and d['t'] > max(booted, e['t'] - 0.3)])
            e['service'], e['code'] = e['v'].split('-')[0], (e['build'], e['password'])

    def at(self, stamp):
        """Returns a stamp's time on the record's clock. Wrong wall clocks are out by whole hours."""
        return (int(stamp['wallUnixMs']) / 1000 - self.wall - self.zero + 600) % 3600 - 600 + self.zero

    def calls(self, method):
        return [c for c in self.ok if c['method'] == method]

    def given(self, method, **fields):
        """Returns the orders that may have run. Each has the time of its first try, and of its first confirmation if it had one."""
        return [o for o in self.orders if o['method'] == method and not o['refused'] and all(o['body'].get(k) == v for k, v in fields.items())]

    def shown(self, r, part):
        return self.first.get((r['id'], part), [NEVER])[0]

    def claim(self, promise, holds, t, *what):
        self.judged[promise] += 1
        if not holds:
            self.broken[promise].append(f'{t - self.zero:.1f} s: ' + ' '.join(map(str, what))[:500])

    def under(self, kinds, nodes, since, to):
        return any(e['since'] <= to and e['t'] >= since and set(nodes) & set(e.get('hosts', [e.get('node')])) and e.get('kinds') != ['node'] for k in kinds for e in self.of[k])

    def state(self, on, off, since, to):
        """Says whether orders held a switch on all through a time (True), off (False), or neither (None)."""
        for these, those, answer in (on, off, True), (off, on, False):
            if any(o['t'] < since and all(p['t'] < o['since'] or p['since'] > to for p in those) for o in these):
                return answer
        return None if any(o['since'] < to for o in on) else False

    def pin_orders(self, service, host):
        return [[o for o in self.given(m, service=service) if host in o['body']['hosts']['labels']['name']['anyOf']] for m in ('Pin', 'Unpin')]

    def drained(self, host, since, to):
        return any(o['since'] < to and since < o['t'] + o['body']['forMs'] / 1000 + 45 for o in self.given('ChangeNode', name=host, action='ACTION_DRAIN'))

    def had_nothing(self, s):
        return not any(o['host'] == s['host'] and o['service'] == s['service'] and o['t'] < s['t'] - 5 and o['until'] > s['t'] - 5 for o in self.of['start'])

    def endings(self):
        answered = [c['t'] for c in self.ok if '/' not in c['method']]
        outages = [(a, b) for a, b in itertools.pairwise(answered) if b - a > 3]
        for t, r in self.views:
            for part in {'ending', 'withdrawal'} & set(r):
                self.claim('P1: an ending never changes', r[part] == self.first[r['id'], part][1], t, r['id'], r[part], self.first[r['id'], part][1])
        for i, r in self.known.items():
            t, seen = self.shown(r, 'id'), self.last_open.get(i, 0)
            self.claim('P10: what was shown stays', not self.final or PARTS & set(r) <= set(self.final.get(i, {})), t, i)
            self.claim('P1: one outcome, with a reason', not self.final or won(r) or r.get('ending', {}).get('reason') or t > self.healed, t, i)
            ran = seen - t - sum(max(0, min(b, seen) - max(a, t)) for a, b in outages)
            self.claim('P1: not seen running after the deadline', ran < int(r['policy']['deadlineMs']) / 1000, t, i, ran)
            if self.mode.get(code(r)[0]) in ('ok', 'slow') and 'ending' in r:
                accidents = sum(self.at(r['accepted']) < e['t'] < self.shown(r, 'ending') for e in self.of['struck'] + self.of['down'])
                self.claim('P5: no sound release gets a verdict, short of repeated accidents', 'VERDICT' not in r['ending'].get('cause', '') or accidents > 3, t, r['service'], i, r['ending'].get('reason'))
        for c in self.calls('ListRollouts'):
            listed = c['answer'].get('rollouts', [])
            newest = max((int(r['accepted']['fleetMs']) for r in listed), default=0)
            stale = [r['id'] for r in listed for part in ('ending', 'withdrawal') if part not in r and self.shown(r, part) < c['since']]
            stale += [i for i, r in self.final.items() if r['service'] == c['body']['service'] and int(r['accepted']['fleetMs']) > newest and self.shown(r, 'id') < c['since'] and listed]
            self.claim('P10: reads are linearizable', not stale, c['t'], stale)
            self.claim('one rollout at a time', all('ending' in r for r in listed[1:]), c['t'], c['body'])
        for c in self.calls('Status/GetStatus'):
            for s in c['answer'].get('services', []):
                if r := s.get('rollout'):
                    then = c['since'] - (int(c['answer'].get('ageMs', 0)) + int(s.get('withheldMs', 0))) / 1000 - 3
                    newer = [i for i, o in self.known.items() if o['service'] == r['service'] and int(o['accepted']['fleetMs']) > int(r['accepted']['fleetMs']) and self.shown(o, 'id') < then]
                    self.claim('a status is as old as it says, within 3 s', not newer and ('ending' in r or self.shown(r, 'ending') > then), c['t'], c['at'], r['id'], newer, c['answer'].get('ageMs'))
        for c in self.calls('GetBuild'):
            if c['answer'].get('readiness') == 'READINESS_READY':
                self.claim('P7: a ready build names two stores', len(c['answer'].get('stores', [])) > 1, c['t'], c['answer'])
        for o in self.given('Steer', action='ACTION_PAUSE'):
            r = self.known.get(o['body']['rollout'], {})
            resumed = min([p['since'] for p in self.given('Steer', action='ACTION_RESUME', rollout=r.get('id')) if p['t'] > o['since']], default=NEVER)
            steps = [self.at(w['opened']) for w in r.get('waves', [])] + [self.at(r['ending']['ended']) for _ in range(won(r))]
            self.claim('a paused rollout opens no wave, and does not succeed', not any(o['t'] + 0.01 < s < resumed for s in steps), o['since'], r.get('id'))

    def successes(self):
        for i, r in self.known.items():
            if not won(r):
                continue
            e, service, bake = r['ending'], r['service'], int(r['policy'].get('bakeMs', 0)) / 1000
            began, decided, t = self.at(r['accepted']), self.at(e['decided']), self.at(e['ended'])
            self.claim('P6: no bad build succeeds', self.mode.get(code(r)[0]) in ('ok', 'slow'), t, i, self.mode.get(code(r)[0]))
            runs = [s for s in self.of['start'] if s['code'] == code(r) and s['t'] < decided]
            baked = {s['host'] for s in runs if min(s['until'], decided) - s['t'] >= bake}
            alive = {s['host'] for s in runs if s['until'] > decided - 3.2}
            named = {h for k in ('ignored', 'excluded', 'slow', 'left') for h in e.get(k, [])}
            new = {h for h in self.hosts if self.under(['leaving'], [h], began - 1, began + 1)}
            if is_restart(r):  # It is not for the hosts that were pinned or drained when it was ordered.
                new |= {h for h in self.hosts if self.state(*self.pin_orders(service, h), began - 150, t) is not False or self.drained(h, began - 70, t)
                        or self.under(['leaving'], [h], began - 70, t)}
            self.claim('P6: among under 200 hosts none is missing', not e.get('missing') and e['healthyCount'] == r['hostCount'], t, i, e)
            self.claim('P6: every host is counted or named, once', len(self.hosts) - len(new) <= e['healthyCount'] + len(named) <= len(self.hosts) + len(e.get('left', [])), t, service, i, e)
            self.claim('P6: every counted host has served a whole bake', set(self.hosts) - named - new <= baked, t, service, i, set(self.hosts) - named - baked)
            self.claim('P6: every counted host was healthy within 3 s', set(self.hosts) - named - new <= alive, t, service, i, set(self.hosts) - named - alive)
            if is_restart(r):
                fresh = {s['host'] for s in runs if s['t'] > began}
                self.claim('a restart replaces every counted program', set(self.hosts) - named - new <= fresh, t, service, i, set(self.hosts) - named - fresh)
            for h in e.get('excluded', []):
                excluded = self.state(*[self.given('ChangeNode', name=h, action=a) for a in ('ACTION_EXCLUDE', 'ACTION_INCLUDE')], began, t)
                pinned = self.state(*self.pin_orders(service, h), began - 80, t)  # An unpinned host waits for the rollouts that are running.
                self.claim('P6: only an order excludes a host', excluded is not False or pinned is not False or self.drained(h, began, t), t, service, i, h)
            for h in e.get('left', []):
                self.claim('P6: a host that is said to have left has', self.under(['leaving'], [h], began - 1, t), t, i, h)
            for k, rule in ('ignored', 'ignoreSilent'), ('slow', 'ignoreSlow'):
                self.claim('P6: the rules keep their bounds', len(e.get(k, [])) <= r['policy'].get(rule, {}).get('max', {}).get('hosts', 0), t, i, e)
                for h in e.get(k, []):
                    self.claim(f'P6: {rule} takes only a host that had a fault', self.under(['off', 'troubled', 'killed'], [h, 'r1', 'r2'], began - 12, t), t, i, h)

    def counts(self):
        """Judges the successes by the brief's share, and by what their builds did to machines."""
        for i, r in self.known.items():
            if not won(r) or is_restart(r):
                continue
            e, t = r['ending'], self.at(r['ending']['ended'])
            self.claim('B14: a success has 99.5% of all hosts (known: U5)', e['healthyCount'] >= e['allCount'], t, i, e['reason'])
            self.claim('P6: the share is of all who are named', e['allCount'] == e['healthyCount'] + sum(len(e.get(k, [])) for k in ('ignored', 'excluded', 'slow', 'left')), t, i, e)
        for v in {h['v'] for h in self.of['harmed']}:
            harmed = [h for h in self.of['harmed'] if h['v'] == v]
            how, t = harmed[0]['how'], harmed[0]['t']
            for r in self.known.values():
                if code(r)[0] == self.build[v] and 'ending' in r and self.at(r['accepted']) < t < self.at(r['ending']['decided']):
                    e, hosts = r['ending'], {name for h in harmed if h['t'] < self.at(r['ending']['decided']) - 3.2 for name in h['hosts']}
                    excused = hosts & set(e.get('ignored', []) + e.get('left', []) + e.get('slow', []))
                    if how == 'reboot':
                        excused = {h for h in hosts - set(e.get('excluded', [])) if
                                   max(s['t'] for s in self.of['start'] if s['host'] == h and s['v'] == v and s['t'] < self.at(e['decided'])) > self.at(e['decided']) - 5}
                    self.claim({'rack': 'P6: a build that kills a rack does not succeed without it', 'host': 'P6: a build that kills one host does not succeed without it',
                                'leave': 'P6: a build that drives hosts away does not succeed without them',
                                'reboot': 'P6: a build that reboots hosts lasts a bake afterwards (known: U6)'}[how], not (won(r) and excused), t, r['id'], e['reason'])

    def ordered_out(self, service, host, since, to):
        """Says whether an order may have kept a host out of the count at some time."""
        excluded = self.state(*[self.given('ChangeNode', name=host, action=a) for a in ('ACTION_EXCLUDE', 'ACTION_INCLUDE')], since, to)
        return excluded is not False or self.state(*self.pin_orders(service, host), since - 80, to) is not False or self.drained(host, since, to)

    def waves(self):
        uses = collections.Counter(map(code, self.known.values()))
        for i, r in self.known.items():
            waves, bake, began = r.get('waves', []), int(r['policy'].get('bakeMs', 0)), self.at(r['accepted'])
            for wave, after in itertools.pairwise(waves):
                self.claim('a wave opens only when the one before has baked', int(after['opened']['fleetMs']) >= int(wave['reached']['fleetMs']) + bake, began, i)
            if waves and uses[code(r)] == 1 and len(r['policy']['wavesPercent']) > 1:
                to = min(self.at(waves[1]['opened']) if waves[1:] else NEVER, self.shown(r, 'ending'))
                early = {s['host'] for s in self.of['start'] if s['code'] == code(r) and s['t'] < to}
                early = {h for h in early if not self.ordered_out(r['service'], h, began, to) and not self.under(FAULTS, [h, 'r1', 'r2'], began - 12, to)}
                self.claim('the first wave has no more hosts than it says', len(early) <= waves[0]['size'] + waves[0].get('extraHosts', 0), began, i, early, waves[0])
            quiet = lambda since, to: not self.under(FAULTS, self.hosts + CONTROL + ['s1', 's2', 's3'], since, to) and not any(since < o['since'] < to for o in self.given('HandOver'))
            if w := r.get('withdrawal'):
                ordered, committed = self.at(w['ordered']), self.at(w['committed'])
                if quiet(ordered - 12, committed):
                    self.claim('P5: without a fault, a rollback commits within 6 s', committed - ordered < 6, ordered, i, committed - ordered)
            if 'ending' in r and self.mode.get(code(r)[0]) == 'ok' and not self.given('Steer', rollout=i):
                ended = self.at(r['ending']['ended'])
                if ended - began < 30 or quiet(ended - 30, ended):
                    self.claim('a sound rollout does not run out of time while all that it needs is well', r['ending'].get('cause') != 'CAUSE_DEADLINE', ended, r['service'], i, r['ending']['reason'])

    def stops(self):
        """Judges the exits that Fleetwave has asked for."""
        asked = {(e['host'], e['pid']) for e in self.of['exit'] if not e.get('killed')}
        sound = [s for s in self.of['start'] if self.mode[s['build']] in ('ok', 'slow')]
        stopped = [s for s in sound if (s['host'], s['pid']) in asked and s['until'] - s['t'] > 0.25 and s['until'] < self.end and not self.under(['off'], [s['host']], s['until'], s['until'])]
        beside = lambda s: [o for o in self.of['start'] if o is not s and (o['host'], o['service']) == (s['host'], s['service'])]
        gaps = []
        for s in stopped:
            host, t = s['host'], s['until']
            if s['service'] != 'turns':
                self.claim('P3: a sound program stops only beside its successor, or in a drain', any(o['t'] < t and o['until'] > t - 0.8 for o in beside(s)) or self.drained(host, t, t)
                           or self.under(FAULTS, [host], t - 15, t), t, host, s['v'])
            elif not self.drained(host, t, t) and not self.under(FAULTS, [host, 'r1', 'r2'], t - 45, t):
                gaps.append((t - 0.3, min([o['t'] for o in beside(s) if o['t'] > t], default=NEVER), host))
        for t, _, _ in gaps:
            down = {h for since, to, h in gaps if since <= t < to and not self.under(FAULTS + ['broken'], [h], since, t) and not self.drained(h, since, t)}
            self.claim('no more hosts switch at once than max_unavailable', len(down) <= 2, t, sorted(down))
        for s in self.of['start']:
            if s['service'] == 'turns':
                self.claim('P3: under stop-first two programs never overlap', not any(o['t'] < s['t'] < o['until'] - 0.05 for o in beside(s)) or self.under(['struck'], [s['host']], s['t'] - 5, s['t']), s['t'], s['host'], s['v'])
        for w in self.of['waited']:
            if w['code'] == 0:
                left = [s['v'] for s in self.of['start'] if s['host'] == w['host'] and s['t'] < w['since'] and s['until'] > w['t']]
                self.claim('`drain --wait` returns once the programs have exited', not left, w['t'], w['host'], left)

    def majorities(self):
        controllers = {c['at'] for c in self.of['call'] if c['at'][0] == 'c'}
        down = [e for k in ('off', 'killed') for e in self.of[k]]
        for c in self.of['call']:
            gone = {n for e in down if e['since'] + 1.5 < c['since'] and c['t'] < e['t'] - 0.5 for n in e['hosts']} & controllers
            if 2 * len(gone) > len(controllers) and '/' not in c['method']:
                self.claim('P8: without a majority nothing is confirmed or read', c['fate'] != 'ok', c['t'], c['at'], c['method'])

    def keys(self):
        audit = [r['what'] for c in self.calls('ListAudit') for r in c['answer']['records']]
        whole = not any(c['answer'].get('older') or any('dropped' in r for r in c['answer']['records']) for c in self.calls('ListAudit'))
        values, reads = {}, [c for c in self.calls('GetService') if c['body']['service'] == 'reg']
        for c in reads:
            version, value = c['answer']['fileVersion'], c['answer']['service']['run']['setting']
            self.claim('P10: a version has one value', values.setdefault(version, value) == value, c['t'], version)
        known = [(c['t'], c['answer']['fileVersion']) for c in reads]
        for o in self.orders:
            done, body = [c for c in o['tries'] if c['fate'] == 'ok'], o['body']
            if 'reason' in body and audit:
                times = sum(body['key'] in line and 'hosts to stop' not in line for line in audit)
                self.claim('P8 P10 P11: the audit has a confirmed order once, and no refused one', (whole and bool(done)) <= times <= (not o['refused']), o['since'], times, o['method'], body)
            for c in o['tries']:
                if done and c['fate'] == 'ok':
                    self.claim('P8: a repeat gets the first answer', c['answer'].get('id') == o['answer'].get('id'), c['t'], o['method'], c['answer'], o['answer'])
                elif done and c['fate'] == 'refused' and c['answer'].get('code') not in ('unavailable', 'unauthenticated'):
                    self.claim('P8: a confirmed order is never refused', c['t'] < o['t'] and not any(d['since'] < c['t'] and d is not c for d in o['tries']), c['t'], o['method'], body, c['answer'])
            if 'ifFileVersion' in body:
                version, value = body['ifFileVersion'] + 1, body['service']['run']['setting']
                if done:
                    self.claim('P10: one apply wins each version', values.setdefault(version, value) == value, o['t'], version)
                    known.append((o['t'], version))
                elif o['refused']:
                    self.claim('P8: a refused order never runs', value not in values.values(), o['since'], value)
        for c in reads:
            self.claim('P10: reads are linearizable', c['answer']['fileVersion'] >= max((v for t, v in known if t < c['since']), default=0), c['t'], 'reg')
        ships = collections.defaultdict(list)
        for c in self.of['command']:
            ships[c['key']].append(c)
        for tries in ships.values():
            last = tries[-1]
            if last['code'] in (0, 3) and 'ending' in self.known.get(last['rollout'], {}):
                self.claim('P1: the exit code is the ending', won(self.known[last['rollout']]) == (last['code'] == 0), last['t'], last)
            if all(c['code'] in (1, 2, 4) for c in tries):
                self.claim('P8: a refused ship never runs', last['v'] not in self.build, last['t'], last)
            if last['since'] > self.healed:
                self.claim('P1 P10: the healed fleet ships', last['code'] == 0, last['t'], last['v'], last['text'], self.known.get(last['rollout'], {}).get('ending'))

    def live(self, r):
        """Returns the time in which a rollout lets hosts start its release."""
        ended = r['withdrawal']['committed'] if 'withdrawal' in r else r['ending']['ended'] if 'ending' in r and not won(r) else None
        return self.at(r['waves'][0]['opened']) if r.get('waves') else NEVER, self.at(ended) if ended else NEVER

    def starts(self):
        by_code, rollouts = collections.defaultdict(list), sorted(self.known.values(), key=lambda r: int(r['accepted']['fleetMs']))
        for r in rollouts:
            if not is_restart(r):
                by_code[code(r)].append(r)
        for r in rollouts:
            began, build = self.at(r['accepted']), code(r)[0]
            bars = [self.live(o)[1] for o in rollouts if code(o)[0] == build and o.get('previous', {}).get('build') != build and not is_restart(o)
                    and (won(o) or o.get('ending', {}).get('cause') in ('CAUSE_VERDICT', 'CAUSE_OPERATOR')) and self.live(o)[1] < began]
            stands = any(code(o)[0] == build and won(o) and self.live(o)[0] < began < self.live(o)[1] for o in rollouts)
            lifted = any(o['since'] < began and o['t'] > max(bars, default=0) for o in self.given('LiftBar', build=build))
            self.claim('P5: a barred build gets no rollout', not bars or lifted or stands, began, r['service'], r['id'])
        for s in self.of['start']:
            host, service, t = s['host'], s['service'], s['t']
            t = min([t] + [e['since'] for e in self.of['frozen'] if e['node'] == host and -0.1 < t - e['t'] < 0.1 and e['kinds'] != ['node']])
            mine, cut_off = by_code[s['code']], self.had_nothing(s) and self.under(['off', 'troubled', 'killed'], [host, 'r1', 'r2', 'c1', 'c2', 'c3', 'c4', 'c5'], t - 6, t)
            excused = cut_off and any(map(won, mine))
            self.claim('P4 P5: no start before a wave, or after a rollback', excused or any(a - 0.01 < t < b + 0.01 for a, b in map(self.live, mine)), t, host, s['v'], s['password'],
                       [(r['id'], *(round(x - self.zero, 2) for x in self.live(r))) for r in mine])
            self.claim('P2: only verified bytes run', not any(c['pid'] == s['pid'] for c in self.of['corrupt']), t, s)
            newer = [r for r in rollouts if r['service'] == service and won(r) and not is_restart(r) and self.at(r['ending']['ended']) < t - DRAIN and self.live(r)[1] > t]
            pins, unpins = self.pin_orders(service, host)
            if newer and not self.had_nothing(s) and not self.under(['broken'], [host], t - 10, t) and self.state(pins, unpins, t - 80, t) is False:
                self.claim('P4: a healthy host starts nothing older than the stable release', any(int(r['accepted']['fleetMs']) >= int(newer[-1]['accepted']['fleetMs']) for r in mine), t, host, s['v'], newer[-1]['id'])
            for o in pins:
                if o['t'] < t and all(u['t'] < o['since'] or u['since'] > t for u in unpins):
                    before = [p for p in self.of['start'] if p['host'] == host and p['service'] == service and p['t'] < t and p['until'] > o['since'] - 60]
                    overridden = any(o['since'] < self.live(r)[1] < t + 0.1 and (code(r)[0] == p['build'] or code(r)[1] == p['password']) for p in before for r in rollouts if won(r) or r.get('ending', {}).get('cause') in ('CAUSE_VERDICT', 'CAUSE_OPERATOR'))
                    self.claim('P6: a pinned host gets no later release', overridden or any(self.at(r['accepted']) < o['t'] for r in mine), t, host, s['v'], s['password'], o['body']['key'])
        for q in self.of['request']:
            if q['v']:
                spans = [self.live(r) for r in rollouts if code(r)[0] == self.build[q['v']]]
                self.claim('P5: back within 75 s', any(a < q['t'] and q['since'] < b + 75 for a, b in spans), q['t'], q['host'], q['v'])
            bad = any(s['host'] == q['host'] and s['service'] == q['service'] and self.mode[s['build']] in ('die', 'sick') and s['t'] < q['t'] and s['until'] > q['since'] - 30 for s in self.of['start']) if not q['v'] else False
            if not q['v'] and q['service'] == 'turns':  # A host that has stopped its program needs a permit, and its disk, for the next.
                bad = bad or self.under(FAULTS + ['broken'], [q['host']], q['since'] - 60, q['t']) or self.under(FAULTS, CONTROL, q['since'], q['t'])
            self.claim('P3 P8: no failed request, but for 30 s after a fault of that machine or its program', q['v'] or bad or self.drained(q['host'], q['since'], q['t']) or
                       self.under(['off', 'struck', 'frozen', 'broken'], [q['host']], q['since'] - 30, q['t']), q['t'], q['host'], q['service'], q['error'])
        for e in self.of['died']:
            self.claim('P10: no node dies by itself', e['excused'], e['t'], e['node'], e['why'])
        self.claim('no service oversleeps', not self.of['overslept'], self.end, len(self.of['overslept']), [e['line'] for e in self.of['overslept'][:3]])

    def rests(self):
        for e in self.of['rest']:
            t = e['t']
            self.claim('P1 P6 P10: the healed fleet comes to rest', e['calm'] and not any(e['waiting'].values()), t, e['waiting'], e['status'])
            for h in e['hosts'].get('hosts', []) if e['calm'] else []:
                name = h['node']['name']
                on, off = ([o for o in self.given('ChangeNode', name=name, action=a) if o['since'] < t] for a in ('ACTION_EXCLUDE', 'ACTION_INCLUDE'))
                away = on and any(name in s['hosts'] and s['t'] - max(s['since'], max(o['t'] for o in on)) > 19 and s['t'] < t for s in self.of['off'])
                quiet = on and not self.under(['off', 'troubled', 'killed'], [name, 'r1', 'r2', 'c1', 'c2', 'c3', 'c4', 'c5'], max(o['since'] for o in on) - 12, t)
                if any(o['body'].get('untilIncluded') and self.state([o], off, t, t) for o in on):
                    self.claim('only `include` ends an exclusion with --until-included', h['node'].get('excludedBecause'), t, name)
                elif away and not any(o['body'].get('untilIncluded') for o in on) or self.state(on, off, t, t) is False:
                    self.claim('an exclusion ends by an order, or once the host is back', not h['node'].get('excludedBecause'), t, name)
                elif quiet and self.state(on, off, t, t):
                    self.claim('an exclusion lasts until the host has been away', h['node'].get('excludedBecause'), t, name)
            for service, _about in e['services'].items() if e['calm'] else []:
                rollouts, pins = e['rollouts'][service].get('rollouts', []), e['statuses'][service].get('pins', [])
                if 'endpoints' in e:
                    self.claim('at rest `endpoints` has every host', sorted(p['host'] for p in e['endpoints'][service].get('endpoints', []) if not p.get('doubtful')) == self.hosts, t, service)
                self.claim('at most half of the hosts are pinned', 2 * sum(p.get('hosts', 0) for p in pins) <= len(self.hosts), t, service)
                standing = [code(r) for r in rollouts if won(r) and 'withdrawal' not in r and not is_restart(r)]
                for host in self.hosts:
                    running, pin = [(b, word) for name, b, word in e['running'][host] if name == service], [p for p in pins if host in p.get('names', [])]
                    if (pinned := self.state(*self.pin_orders(service, host), t, t)) is not None:
                        self.claim('P10: at rest the pins are those that were ordered', bool(pin) == pinned, t, host, service, pin)
                    self.claim('P4 P5 P6: at rest a host runs the newest success that stands, or its pin, once',
                               len(running) == 1 and running[0] in standing and running[0][0] == pin[0].get('build') if pin else running == standing[:1], t, host, service, running, standing[:1], pin)
                    said = [s['servingBuild'] for h in e['hosts'].get('hosts', []) if h['node']['name'] == host for s in h.get('services', []) if s['service'] == service and 'servingBuild' in s]
                    self.claim('at rest `hosts` is exact', said == [p[0] for p in running], t, host, service, said, running)


def load(path):
    return [json.loads(line) for line in open(path) if line.endswith('\n')]


def check(events):
    r = Record(events)
    r.endings(), r.successes(), r.keys(), r.starts(), r.rests(), r.counts(), r.waves(), r.stops(), r.majorities()
    return r


def judge(path):
    r = check(load(path))
    print(f'{len(r.of["fault"])} faults, {len(r.of["request"])} requests, {len(r.orders) + len(r.of["command"])} orders, {len(r.of["call"])} calls, {len(r.of["start"])} starts, {len(r.known)} rollouts:',
          dict(collections.Counter(x.get('ending', {}).get('cause', x.get('ending', {}).get('outcome')) for x in r.known.values())),
          'confirmed:', dict(collections.Counter(o['method'] for o in r.orders if 'answer' in o)))
    for promise, count in sorted(r.judged.items()):
        print('held  ' if not r.broken[promise] else 'known ' if '(known:' in promise else 'BROKEN', f'{promise} ({len(r.broken[promise])} of {count})', *('\n          ' + line for line in r.broken[promise][:5]))
    return any(lines and '(known:' not in promise for promise, lines in r.broken.items())


if __name__ == '__main__':
    sys.exit(judge(sys.argv[1]))
