"""Judges a record of whole.py against the promises: whole_checker.py RECORD. Exits with 1 if one is broken. It uses nothing of the product's own checkers."""
import collections, itertools, re, sys

from checker import CONTROL, DRAIN, FAULTS, NEVER, Record, code, is_restart, load, won

STAGE = {'h1': 0, 'h2': 0, 'h3': 0, 'h4': 1, 'h5': 1, 'h6': 2, 'h7': 2, 'h8': 2}
SHARD = {f'h{i}': (i - 1) // 4 for i in range(1, 9)}


def secret(r, part='release'):
    return r.get(part, {}).get('run', {}).get('secret')


def is_rotation(r):
    return 'previous' in r and code(r) == code({'release': r['previous']}) and secret(r) != secret(r, 'previous')


def number(value):
    return int(value[1:])


class Whole(Record):
    def __init__(self, events):
        super().__init__(events)
        self.turns = max([e['turns'] for e in self.of['options']], default=0)
        self.mode = {build: 'ok' if mode == 'slow' else mode for build, mode in self.mode.items()}
        self.restores = [e['since'] for e in self.of['restoring']]
        for t, r in self.views:  # A restore may show a rollout as it was long ago, and end it anew. What hosts were told counts.
            now = self.known[r['id']]
            if self.restored(t, NEVER) and (len(r.get('waves', [])), 'withdrawal' in r, won(r)) > (len(now.get('waves', [])), 'withdrawal' in now, won(now)):
                self.known[r['id']] = r if 'ending' in r or 'ending' not in now else {**r, 'ending': now['ending']}
        self.rollouts = sorted(self.known.values(), key=lambda r: self.at(r['accepted']))
        for s in self.of['start']:
            s['code'], s['stage'] = (s['build'], s['setting']), STAGE[s['host']] * (s['service'] == 'staged')
        self.value = {}  # of each version of a secret, as the first program of the rollout that brought it has shown
        for r in self.rollouts:
            if secret(r) not in self.value and r.get('waves') and not is_restart(r):
                since, to = self.at(r['waves'][0]['opened']), self.at(r['ending']['ended']) if 'ending' in r else NEVER
                seen = [s['password'] for s in self.of['start'] if s['code'] == code(r) and since < s['t'] < to and s['password'] not in self.value.values()]
                if seen:
                    self.value[secret(r)] = seen[0]

    def said(self, *words, **about):
        """Returns the commands that may have been carried out."""
        return [c for c in self.of['said'] if c['args'][0] == words[0] and set(words) <= set(c['args']) and c['code'] not in (1, 2, 4) and all(c.get(k) == v for k, v in about.items())]

    def restored(self, since, to):
        return any(since < t < to for t in self.restores)

    def forgotten(self, t):
        """Says whether a time lies between a backup and its restore. No read may ever have shown what the controllers decided then."""
        return any(c['since'] < t < min([r for r in self.restores if r > c['t']], default=0) + 1 for c in self.said('backup'))

    def pin_orders(self, service, host):
        return [[{**c, 't': c['t'] if c['code'] == 0 else NEVER} for c in self.said(word, service=service, host=host)] for word in ('pin', 'unpin')]

    def drained(self, host, since, to):
        return any(c['since'] < to and since < c['t'] + 50 for c in self.said('hosts', host=host))

    def free(self, service, host, t):
        pins, unpins = self.pin_orders(service, host)
        return self.state(pins, [u for u in unpins if not self.forgotten(u['since'])], t - 100, t) is False

    def ended(self, r):
        return self.at(r['ending']['ended']) if 'ending' in r else NEVER

    def in_stage(self, service, stage):
        return [r for r in self.rollouts if r['service'] == service and r.get('stageIndex', 0) == stage and not is_restart(r)]

    def programs(self):
        for s in self.of['start']:
            host, service, t = s['host'], s['service'], s['t']
            t = min([t] + [e['since'] for e in self.of['frozen'] if e['node'] == host and -0.1 < t - e['t'] < 0.1 and e['kinds'] != ['node']])
            rollouts, what = self.in_stage(service, s['stage']), (host, s['v'], s['setting'], s['password'])
            mine = [r for r in rollouts if code(r) == s['code']]
            cut_off = self.had_nothing(s) and self.under(['off', 'troubled', 'killed'], [host, *CONTROL], t - 6, t)
            self.claim('P2: only verified bytes run', not any(c['pid'] == s['pid'] for c in self.of['corrupt']), t, what)
            if self.forgotten(t):
                continue
            self.claim('P4 P5: no start before a wave of its stage, or after a rollback', cut_off and any(map(won, mine)) or any(a - 0.01 < t < b + 0.01 for a, b in map(self.live, mine)), t, what,
                       [(r['id'], *(round(x - self.zero, 2) for x in self.live(r))) for r in mine])
            standing = [r for r in rollouts if won(r) and self.ended(r) < t - DRAIN and self.live(r)[1] > t]
            if standing and not self.had_nothing(s) and self.free(service, host, t):
                self.claim('P4: a healthy host starts nothing older than the stable release', any(self.at(r['accepted']) >= self.at(standing[-1]['accepted']) for r in mine), t, what, standing[-1]['id'])
            if cut_off:
                continue
            # A version may go back only by an order that names it, or by a verdict on a later stage's rollout of it.
            for r in [r for r in rollouts if won(r) and self.ended(r) < t - DRAIN and secret(r) in self.value][-1:]:
                brought = min(self.at(o['accepted']) for o in self.rollouts if secret(o) == secret(r))
                back = any(c['since'] < t and c['t'] > brought for c in self.said('rollback', '--secret', service=service))
                back = back or any(is_rotation(o) and secret(o) == secret(r) and o.get('ending', {}).get('cause') == 'CAUSE_VERDICT' for o in self.rollouts)
                if not back and self.free(service, host, t):
                    self.claim('G26: a secret never goes back with code', number(s['password']) >= number(self.value[secret(r)]), t, what, r['id'], self.value[secret(r)])
            carriers = [r for r in self.rollouts if self.value.get(secret(r)) == s['password'] and r.get('waves')]
            if carriers and not self.restored(0, t):
                self.claim('P4: no secret is used before its first wave, or after that was undone', any(
                    self.live(r)[0] - 0.01 < t and (won(r) or t < self.live(r)[1] + 0.01) for r in carriers), t, what)
            pins, unpins = self.pin_orders(service, host)
            for o in pins:
                if o['t'] < t and all(u['t'] < o['since'] or u['since'] > t for u in unpins) and not any(o['since'] < self.live(r)[1] < t + 0.1 for r in self.rollouts if r['service'] == service and 'withdrawal' in r):
                    self.claim('D55: a pinned host gets no later code', any(self.at(r['accepted']) < o['t'] for r in mine), t, what)
        for q in self.of['request']:
            if q['v']:
                spans = [self.live(r) for r in self.rollouts if code(r)[0] == self.build[q['v']]]
                self.claim('P5: back within 90 s', any((a < q['t'] or self.restored(q['t'] - 90, a)) and q['since'] < b + 90 for a, b in spans), q['t'], q['host'], q['v'])
                continue
            bad = any(s['host'] == q['host'] and s['service'] == q['service'] and self.mode[s['build']] != 'ok' and s['t'] < q['t'] and s['until'] > q['since'] - 30 for s in self.of['start'])
            bad = bad or (q['service'] == 'shard' or self.turns) and (self.under(FAULTS, [q['host']], q['since'] - 60, q['t']) or self.under(FAULTS, CONTROL, q['since'], q['t']))
            self.claim('P3 P8: no failed request, but after a fault of that machine or its program', bad or self.drained(q['host'], q['since'], q['t']) or
                       self.under(['off', 'struck', 'frozen'], [q['host']], q['since'] - 30, q['t']), q['t'], q['host'], q['service'], q['error'])
        for e in self.of['died']:
            self.claim('P10: no node dies by itself', e['excused'], e['t'], e['node'], e['why'])

    def outcomes(self):
        for t, r in self.views:
            for part in {'ending', 'withdrawal'} & set(r):
                self.claim('P1: an ending never changes', r[part] == self.first[r['id'], part][1] or self.restored(self.shown(r, part), t), t, r['id'], r[part], self.first[r['id'], part][1])
        for r in self.rollouts:
            i, service, stage, began, build = r['id'], r['service'], r.get('stageIndex', 0), self.at(r['accepted']), code(r)[0]
            self.claim('P10: what was shown stays', not self.final or i in self.final or self.restored(began, NEVER) or began > self.end, began, i)
            version = next((v for v, b in self.build.items() if b == build), '')
            if self.mode.get(build) == 'ok' and not version.endswith('w') and 'ending' in r:
                accidents = sum(began < e['t'] < self.shown(r, 'ending') for e in self.of['struck'] + self.of['down'])
                self.claim('P5: no sound release gets a verdict, short of repeated accidents', r['ending'].get('cause') != 'CAUSE_VERDICT' or accidents > 3, began, i, r['ending'].get('reason'))
                quiet = not self.under(FAULTS, self.hosts + CONTROL + ['s1', 's2'], self.ended(r) - 30, self.ended(r)) and not any(began < c['t'] < self.ended(r) for c in self.said('pause'))
                if quiet:
                    self.claim('a sound rollout does not run out of time while all is well', r['ending'].get('cause') != 'CAUSE_DEADLINE', began, i, r['ending']['reason'])
            if is_restart(r):
                continue
            bars = [self.live(o)[1] for o in self.rollouts if code(o)[0] == build and o.get('previous', {}).get('build') != build and not is_restart(o)
                    and (won(o) or o.get('ending', {}).get('cause') in ('CAUSE_VERDICT', 'CAUSE_OPERATOR')) and self.live(o)[1] < began]
            self.claim('P5: a barred build gets no rollout', not bars or any(code(o)[0] == build and won(o) and self.live(o)[0] < began < self.live(o)[1] for o in self.rollouts), began, i, version)
            if stage and not is_rotation(r) and r['orderedBy'] == 'stages' and not self.forgotten(began):
                before = [o for o in self.in_stage(service, stage - 1) if won(o) and code(o) == code(r) and self.ended(o) <= began < self.live(o)[1]]
                self.claim('D6: a release comes through the stage before, and its gate', before and (r.get('approvedBy') if stage == 2 else began - self.ended(before[0]) > 2.9), began, i, version)
            if service == 'staged' and not is_rotation(r):
                frozen = self.state(*[[{**c, 't': c['t'] if c['code'] == 0 else NEVER} for c in self.said(w, service=service)] for w in ('freeze', 'thaw')], began, began)
                self.claim('P9: a frozen service starts no rollout', frozen is not True or self.restored(0, began), began, i, version)
            if won(r):
                e, bake, decided = r['ending'], int(r['policy'].get('bakeMs', 0)) / 1000, self.at(r['ending']['decided'])
                if r['orderedBy'] != 'keep' and 'waves' in r and 'allCount' in e:
                    self.claim('P6 D13: no bad build succeeds', self.mode.get(build) == 'ok' and not version.endswith('w'), began, i, version)
                    runs = [s for s in self.of['start'] if s['code'] == code(r) and s['password'] == self.value.get(secret(r), s['password']) and s['t'] < decided]
                    counted = {h for h in self.hosts if service == 'shard' or STAGE[h] == stage} - set(e.get('excluded', []))
                    self.claim('P6: every host is counted or named', len(counted) == e['healthyCount'], began, i, e)
                    self.claim('P6: every counted host has served a bake', counted <= {s['host'] for s in runs if min(s['until'], decided) - s['t'] >= bake}, began, i, version)
                    self.claim('P6: every counted host was healthy within 3 s', counted <= {s['host'] for s in runs if s['until'] > decided - 3.2}, began, i, version)
                    for h in e.get('excluded', []):
                        self.claim('P6: only an order excludes a host', not self.free(service, h, self.ended(r)) or self.drained(h, began, decided), began, i, h)
        merged = {e['commit']: e for e in self.of['merged']}
        for c in self.calls('GetCommit'):
            if c['answer'].get('stage') == 'live':
                build = self.build.get(merged[c['body']['commit']]['v'])
                later = {self.build.get(e['v']) for e in merged.values() if e['t'] >= merged[c['body']['commit']]['t']}
                self.claim('a commit is live only once the last stage has it', any(code(r)[0] in later and won(r) and self.ended(r) < c['t'] and self.live(r)[1] > c['since'] for r in self.in_stage('staged', 2)), c['t'], build)

    def shards(self):
        runs = [s for s in self.of['start'] if s['service'] == 'shard']
        asked = {(e['host'], e['pid']) for e in self.of['exit'] if not e.get('killed')}
        for s in runs:
            self.claim('P3: under stop-first two programs never overlap', not any(o['host'] == s['host'] and o['t'] < s['t'] < o['until'] - 0.05 for o in runs) or self.under(['struck'], [s['host']], s['t'] - 5, s['t']), s['t'], s['host'], s['v'])
            t, others = s['until'] - 0.3, [h for h in self.hosts if SHARD[h] == SHARD[s['host']] and h != s['host']]
            if (s['host'], s['pid']) in asked and self.mode[s['build']] == 'ok' and t - s['t'] > 1 and not self.under(['off', 'frozen'], [s['host']], t, s['until']):
                up = [h for h in others if any(o['host'] == h and o['t'] < t and o['until'] - 0.3 > t for o in runs) or self.under(['off', 'struck'], [h], t - 13, t + 0.3) and any(o['host'] == h and t - 13 < o['until'] < t + 0.3 for o in runs)]
                self.claim('G15: no stop takes a shard below min_healthy', len(up) >= 2, t, s['host'], s['v'], up)

    def bounds(self):
        """Judges the turns of `staged`. A host is down from its stop signal until its next program is ready."""
        runs, gaps = [s for s in self.of['start'] if s['service'] == 'staged'], []
        asked = {(e['host'], e['pid']) for e in self.of['exit'] if not e.get('killed')}
        for s in runs if self.turns else []:
            host, t = s['host'], s['until'] - 0.3
            if (host, s['pid']) in asked and self.mode[s['build']] == 'ok' and t - s['t'] > 1.1 and not self.drained(host, t, t) and not self.under(FAULTS, [host, 'r1', 'r2'], t - 45, t):
                gaps.append((t, min([o['t'] for o in runs if o['host'] == host and o['t'] > t], default=NEVER) + 0.9, host))
        for t, _, host in gaps:
            down = {h for since, to, h in gaps if since <= t < to and (self.turns == 1 or SHARD[h] == SHARD[host]) and not self.under(FAULTS, [h], since, t)}
            self.claim('D59 D60: no more hosts switch at once than max_unavailable', len(down) <= 1, t, sorted(down))

    def undone(self):
        """Judges what stays out after an operator's rollback."""
        for service in 'staged', 'shard':
            values = {int(m[1]): c['value'] for c in self.said('secret', service=service) if (m := re.search(r'"version":(\d+)', c['text']))}
            for c in self.said('rollback', service=service, code=0):
                if self.restored(0, NEVER):
                    break
                if m := re.search(r'version (\d+) of secret', c['text']) if '--secret' in c['args'] else None:
                    late = [s for s in self.of['start'] if s['service'] == service and s['password'] == values.get(int(m[1])) and s['t'] > c['t'] and not self.had_nothing(s)]
                    self.claim('D186: a secret that was taken back stays out', not late, c['t'], service, m[1], [(s['host'], s['t'] - self.zero) for s in late])
                elif (m := re.search(r'rollout ([0-9a-f]{12})', c['text'])) and 'previous' in (r := self.known.get(m[1], {})) and not r.get('stageIndex') and code(r)[1] != r['previous']['run']['setting']:
                    again = [o['id'] for o in self.rollouts if o['service'] == service and code(o)[1] == code(r)[1] and self.at(o['accepted']) > c['t']]
                    self.claim('D92: settings that were rolled back stay out', not again, c['t'], service, m[1], code(r)[1], again)
        for c in self.said('rollback', service='staged', code=0):
            for thaw in [o for o in self.said('thaw', service='staged') if o['t'] > c['t']][:1] if 'Withdrew build' in c['text'] else []:
                if thaw['since'] > c['t'] and thaw['code'] == 0:
                    self.claim('D194: a thaw needs a merge since the rollback (known: CS6)', any(c['since'] - 2 < e['t'] < thaw['t'] for e in self.of['merged']), thaw['t'])

    def rests(self):
        for e in self.of['rest']:
            t = e['t']
            self.claim('the healed fleet comes to rest', e['calm'] and not any(e['waiting'].values()), t, e['waiting'], e['status'])
            if not e['calm']:
                continue
            if self.mode.get(self.build.get(e['head'][1]), 'ok') == 'ok' and not any(self.live(r)[1] < NEVER and code(r)[0] == self.build.get(e['head'][1]) and
                                                                                    (won(r) or r['ending']['cause'] in ('CAUSE_OPERATOR', 'CAUSE_ABORTED')) for r in self.rollouts):
                self.claim('P9: at rest the sound head is live', e['where'][0] == 'live', t, e['head'], e['where'])
            for service, about in e['services'].items():
                pins, running = e['statuses'][service].get('pins', []), {h: [p[1:] for p in e['running'][h] if p[0] == service] for h in self.hosts}
                for host, programs in running.items():
                    pin = [p for p in pins if host in p.get('names', [])]
                    if (pinned := self.state(*self.pin_orders(service, host), t, t)) is not None and not self.restored(0, t):
                        self.claim('P10: at rest the pins are those that were ordered', bool(pin) == pinned, t, host, service)
                    standing = [code(r) for r in self.in_stage(service, STAGE[host] * (service == 'staged')) if won(r) and self.ended(r) < t < self.live(r)[1]]
                    self.claim('at rest a host runs the newest success that stands, or its pin, once', len(programs) == 1 and (
                        tuple(programs[0][:2]) in standing and programs[0][0] == pin[0].get('build') if pin else tuple(programs[0][:2]) == standing[-1]), t, host, service, programs, standing[-1:], pin)
                passwords = {p[2] for programs in running.values() for p in programs}
                self.claim('D97 D56: at rest all hosts have one version of the secret', len(passwords) == 1, t, service, running)
                last = [c for c in self.said('secret', service=service) if c['t'] < t][-1]
                if last['code'] == 0 and not any(last['since'] < c['t'] and c['since'] < t for c in self.said('rollback', '--secret', service=service) + self.said('abort', service=service)):
                    self.claim('D97: at rest hosts have the last secret that was set', passwords == {last['value']}, t, service, passwords, last['value'])
                for last in [c for c in self.said('set', service=service) if c['t'] < t][-1:]:
                    undone = any(last['since'] < c['t'] and c['since'] < t and '--secret' not in c['args'] for c in self.said('rollback', service=service) + self.said('abort', service=service))
                    if last['code'] == 0 and not undone and not self.restored(last['since'], t):
                        self.claim('D91 D93: at rest the first stage has the last variable that was set', about['goal']['stable']['run']['setting'] == last['value'], t, service, last['value'], about['goal']['stable']['run'])
        for service in 'staged', 'shard':
            for a, b in itertools.pairwise(r for r in self.rollouts if r['service'] == service):
                self.claim('D1: one rollout at a time', self.ended(a) <= self.at(b['accepted']) + 0.01 or self.restored(self.at(a['accepted']), NEVER), self.ended(a), a['id'], b['id'])


def judge(path):
    r = Whole(load(path))
    r.programs(), r.outcomes(), r.shards(), r.bounds(), r.undone(), r.rests()
    print(f'{len(r.of["fault"])} faults, {len(r.of["request"])} requests, {len(r.of["said"])} commands, {len(r.of["start"])} starts, {len(r.known)} rollouts:',
          dict(collections.Counter(x.get('ending', {}).get('cause', x.get('ending', {}).get('outcome')) for x in r.known.values())),
          'confirmed:', dict(collections.Counter(c['args'][0] for c in r.of['said'] if c['code'] == 0)))
    for promise, count in sorted(r.judged.items()):
        print('held  ' if not r.broken[promise] else 'known ' if '(known:' in promise else 'BROKEN', f'{promise} ({len(r.broken[promise])} of {count})', *('\n          ' + line for line in r.broken[promise][:5]))
    return any(lines and '(known:' not in promise for promise, lines in r.broken.items())


if __name__ == '__main__':
    sys.exit(judge(sys.argv[1]))
