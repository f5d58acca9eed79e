"""Judges a record of load.py against the promises. Run by itself as: checker.py RECORD."""
import collections, json, math, sys

STAGE_OF = {'h1': 0, 'h2': 0, 'h3': 1, 'h4': 2, 'h5': 2}
SOAK, SLACK = 3, 0.3


def judge(path):
    found, counts = violations(sorted((json.loads(line) for line in open(path) if line.endswith('\n')), key=lambda e: e['t']))
    print('checked:', ', '.join(f'{promise} {n}' for promise, n in counts.items()))
    for promise, cases in found.items():
        print(f'VIOLATION {promise}, {len(cases)} times:', *cases[:4], sep='\n    ')
    return bool(found)


def violations(events):
    of, found, counts = collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
    for e in events:
        of[e['k']].append(e)
    counts['faults'] = len(of['fault'])

    def claim(promise, holds, at, what):
        counts[promise] += 1
        if not holds:
            found[promise].append(f'[{at - events[0]["t"]:.1f}] {what}')

    def when(stamp):
        return int(stamp['wallUnixMs']) / 1000 - of['clock'][0]['wall'] + of['clock'][0]['t']

    def orders(verb, codes=(0,)):
        return [o for o in of['order'] if o['args'][0] == verb and o['code'] in codes and not o.get('forbidden')]

    def ended_by(verb, order, same=lambda o: True):
        return min((o['since'] for o in orders(verb, (0, 5)) if o['t'] > order['since'] and same(o)), default=math.inf)

    backup, lost, keeping = (of[k][0]['t'] if of[k] else math.inf for k in ('before the backup', 'lost', 'keeping'))
    names, trees = {c['id']: c['name'] for c in of['change']}, {c['id']: set(c['v'].split()) for c in of['change']}
    unsound = {c['name'] for c in of['change'] if not c['sound']}
    reverted = {e['name']: e['t'] for e in reversed(of['revert'])}
    has = {s['build']: set(s['v'].split()) for s in of['start']}

    more = any(o['more'] for o in of['options'])
    rollouts, endings = {}, {}
    for e in of['rollout']:
        r = e['rollout']
        if ending := r.get('ending'):
            first, seen = endings.setdefault(r['id'], (ending, e['t']))
            same = first == ending or seen > backup - 1 and e['t'] > lost and first['outcome'] == ending['outcome']
            claim('B12 B15 D6', same, e['t'], f'rollout {r["id"]} had {first}, and now has {ending}')
        rollouts[r['id']] = r | {'at': rollouts.get(r['id'], {}).get('at') or when(r['accepted']), 'stage': r.get('stageIndex', 0), 'build': r['release']['build']}
    for r in rollouts.values():
        r['won'] = r.get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED'
        r['end'] = when(endings[r['id']][0]['ended']) if r['id'] in endings else math.inf
        r['undone'] = when(r['withdrawal']['committed']) if 'withdrawal' in r else math.inf if r['won'] else r['end']
    ordered = sorted(rollouts.values(), key=lambda r: r['at'])
    undoings = sorted({r['undone'] for r in ordered})

    def excused(host, at, after=0):
        return any(host in x['hosts'] and x['since'] - 1 < at < x['t'] + 1 + after for x in of['excuse'])

    for r in ordered:
        release, content, about = r['release'], has.get(r['build']), f'rollout {r["id"]} in stage {r["stage"]}'
        before = [p for p in ordered if p['won'] and p['stage'] == r['stage'] and p['at'] < r['at'] < p['undone']]
        claim('B13 D4', r['end'] < math.inf or backup < r['at'] < lost or r is ordered[-1], r['at'], f'{about} has no ending')
        if content and release.get('commit') in trees:
            lacking = {names.get(c) for c in release.get('without', [])}
            undone = {n[6:] for n in lacking if n and n.startswith('_undo-')}
            claim('D43', content - undone == trees[release['commit']] - lacking, r['at'], f'{about} differs by {content ^ (trees[release["commit"]] - lacking)}')
        if content and before:
            gone = {n for n in has.get(before[-1]['build'], set()) - content if reverted.get(n, math.inf) > r['at']}
            claim('D42', not gone, r['at'], f'{about} lacks the live {gone}')
        if content:
            claim('D25 E77', not content & unsound, r['at'], f'{about} has {content & unsound}')
            if more and release.get('commit') in trees:
                passed = {n for n in trees[release['commit']] - content if n.endswith('7') and reverted.get(n, math.inf) > r['at']}
                claim('E97 in order', not passed, r['at'], f'{about} overtakes {passed}')
            for n in of['needs']:
                if n['name'] in content and reverted.get(n['needed'], math.inf) > r['at'] and n['needed'] not in unsound:
                    freed = any(o.get('name') == n['name'] and o['since'] < r['at'] for o in orders('free'))
                    claim('E97', n['needed'] in content or freed, r['at'], f'{about} has {n["name"]} without {n["needed"]}')
        if r['stage'] and r['orderedBy'] != 'unknown':
            earlier = [p for p in ordered if p['won'] and p['stage'] == r['stage'] - 1 and p['release']['sequence'] == release['sequence'] and p['build'] == r['build']]
            soak = SOAK * (r['stage'] == 1)
            claim('E80 order and soak', any(p['end'] + soak - SLACK <= r['at'] < p['undone'] for p in earlier), r['at'], f'{about} came too early')
            claim('E80 never older', not before or int(before[-1]['release']['sequence']) < int(release['sequence']), r['at'], f'{about} is older')
        if r['stage'] == 2 and r['at'] > of['begun'][0]['t']:
            approved = any(o['since'] < r['at'] and (o['code'] == 5 or o['answer'].get('release', {}).get('sequence') == release['sequence']) for o in orders('approve', (0, 5)))
            claim('E80 approval', approved, r['at'], f'{about} was not approved')
        if r['won'] and r['orderedBy'] != 'unknown':
            for host in (h for h, stage in STAGE_OF.items() if stage == r['stage']):
                last = [s for s in of['start'] if s['host'] == host and s['t'] < r['end']][-1:]
                claim('B21 D29', last and last[0]['build'] == r['build'], r['end'], f'{about} succeeded without {host}')
        if r['won'] and r['undone'] < lost:
            others = [p['id'] for p in ordered if p['won'] and p['release']['sequence'] == release['sequence'] and p['undone'] > r['undone'] + SLACK]
            claim('E82', not others, r['undone'], f'{about} was withdrawn, and {others} not')

    for s in (s for s in of['start'] if s['host'] in STAGE_OF):
        mine = [r for r in ordered if r['stage'] == STAGE_OF[s['host']] and r['build'] == s['build']]
        if not backup < s['t'] < keeping:
            claim('B18 D17', any(r['at'] - SLACK < s['t'] < r['undone'] + SLACK for r in mine), s['t'], f'{s["host"]} started {s["build"][:8]}, which is not its goal')
        claim('E123', not lost + 12 < s['t'] < keeping, s['t'], f'{s["host"]} moved before `keep`')
        newest = max(p['token'] for p in of['start'] if p['host'] == s['host'] and p['t'] <= s['t'])
        claim('E24', s['token'] == newest, s['t'], f'{s["host"]} went from secret {newest} to {s["token"]}')
    for bar in of['bar']:
        claim('B19 D22 D24', not (late := [s['host'] for s in of['start'] if s['build'] == bar['build'] and s['t'] > bar['t']]), bar['t'], f'{late} started the barred {bar["build"][:8]}')
    for o in orders('rollback'):
        r = rollouts.get(o['answer'].get('id'))
        claim('D8 E84 undone', r and r['undone'] < o['t'] + SLACK, o['t'], f'{o["args"]} undid nothing')
        if r and r['build'] != r.get('previous', {}).get('build'):
            claim('E84 barred', any(b['build'] == r['build'] for b in of['bar']), o['t'], f'{o["args"]} did not bar the build of {r["id"]}')
            running = [h for h in STAGE_OF if [s for s in of['start'] if s['host'] == h and s['t'] < o['t'] + 40][-1]['build'] == r['build']]
            claim('B20 D23', not running, o['t'], f'{running} still run the build of {r["id"]} 40 s after {o["args"]}')
    for o in orders('rollback') + orders('freeze'):
        began = [r['id'] for r in ordered if o['t'] < r['at'] < min(lost, ended_by('thaw', o))]
        claim('E84 frozen', not began, o['t'], f'{began} began after {o["args"]}')
    for o in orders('hold'):
        until = ended_by('free', o, lambda free: free.get('name') == o['name'])  # noqa: B023
        shipped = [r['id'] for r in ordered if r['at'] < until and r['undone'] > o['t'] and o['name'] in has.get(r['build'], ())]
        claim('E95', not shipped, o['t'], f'{shipped} have the held {o["name"]}')
    for o in (o for o in orders('approve') if o.get('meant')):
        claim('E83', o['answer']['release']['build'] == o['meant']['build'], o['t'], f'{o["args"]} approved {o["answer"]["id"]}, and not {o["meant"]["rollout"]}')

    audit = of['end'][0]['audit'] if of['end'] else None
    for o in of['order']:
        if o.get('forbidden'):
            claim('D52 E101 E125', o['code'] in (1, 4), o['t'], f'{o["who"]}: {o["args"]} gave {o["code"]}: {o["answer"]}')
        if audit and o['args'][0] != 'secret' and not backup < o['t'] < lost:
            times = sum(o['tag'] in line for line in audit)
            claim('D37 D48 E1 E4 E6', times in {0: [1], 5: [0, 1]}.get(o['code'], [0]), o['t'], f'{o["args"]} gave {o["code"]} in {o["tries"]} tries, and is {times} times in the audit: {str(o["answer"])[:200]}')
    for was, later in ((a, b) for a in of['before the backup'] for b in of['restored']):
        for kind in 'bars', 'holds', 'audit':
            claim('E121', not (gone := set(was[kind]) - set(later[kind])), later['t'], f'the restore lost the {kind} {gone}')

    answers = collections.defaultdict(list)
    for q in of['request']:
        claim('B17 D11 D12', not q['error'] or excused(q['host'], q['t']) or excused(q['host'], q['since']), q['t'], f'{q["host"]}: {q["error"]}')
        if not q['error']:
            answers[int(q['since'])].append(q)
    for w in (w for w in of['where'] if w['stage'] == 'live' and w['name'][0] != '_'):
        if reverted.get(w['name'], math.inf) > w['t'] + 3 and not any(w['since'] - 1 < u < w['t'] + 3 for u in undoings):
            lacking = {q['host'] for q in answers[int(w['t']) + 1] if q['host'] in STAGE_OF and q['t'] < w['t'] + 3 and w['name'] not in q['v'].split()}
            claim('D43 E30 live', not lacking, w['t'], f'{w["name"]} is called live, and {lacking} lack it')
    for s in of['settled']:
        claim('B1 D40 D41 D44', s['done'], s['t'], f'the tip is not everywhere: {s["status"]}')
        on_branch = {names[c] for c in s['branch'] if c in names}
        for name, (stage, why) in s['where'].items() if s['done'] else ():
            if name in on_branch and not (more and name.startswith('_c') and stage == 'ignored'):
                claim('E29 E30 at the end', stage == ('live' if name in s['tip'].split() or name[0] == '_' else 'reverted'), s['t'], f'{name} is {stage}: {why}')
        if values := [o['value'] for o in orders('secret')]:
            claim('E21', not s['done'] or {v[1] for v in s['serving'].values()} == {values[-1]}, s['t'], f'hosts lack the secret {values[-1]}')
        for last in of['setting'][-1:] * s['done']:
            claim('E21', {v[2] for v in s['serving'].values()} == {last['value']}, s['t'], f'hosts lack the setting {last["value"]}')
    return found, counts


if __name__ == '__main__':
    sys.exit(judge(sys.argv[1]))
