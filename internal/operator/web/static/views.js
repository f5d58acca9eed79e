// What the page shows, as functions from the fleet's messages to elements.

import {h, badge, bar, card, search, table} from './dom.js';
import {bytes, clock, count, duration, number, percent, sentence, short} from './format.js';
import {mapCard, phases, sizeOf, split} from './map.js';

const maxMissingShown = 1000;

export const link = (service, rollout) => `#${new URLSearchParams(rollout ? {service, rollout} : {service})}`;

const succeeded = r => r.ending?.outcome === 'OUTCOME_SUCCEEDED';

function rolloutState(r) {
  if (!r) return ['idle', 'No build'];
  if (r.withdrawal) return ['bad', 'Withdrawn'];
  if (r.ending) return succeeded(r) ? ['good', 'Succeeded'] : ['bad', 'Rolled back'];
  if (r.pausedBy) return ['warn', 'Paused'];
  return ['busy', r.waves.length ? `Wave ${r.waves.length} of ${r.policy.wavesPercent.length}` : 'Staging'];
}

// undoable is the rollout that the button would undo, if any: the running one, or else the success that is in force.
// A running rollout that only repeats that success is undone with it.
const repeats = r => r.release.id && r.release.id === r.previous?.id;
export const undoable = (status, history) => [status.rollout, ...history].find(r => r && !r.withdrawal &&
  (r.ending ? succeeded(r) && r.release.build === status.stableBuild : r === status.rollout && !repeats(r)));

export const serviceList = (services, chosen) => services.map(s =>
  h('a', {href: link(s.service), 'aria-current': s.service === chosen && 'page'},
    h('span', h('b', s.service), badge(s.frozenBecause ? ['warn', 'Frozen'] : rolloutState(s.rollout))),
    bar(split(s.counts), s.counts?.hosts)));

export function servicePage({status, rollout, detail, now, mayOrder}) {
  const live = rollout?.id === status.rollout?.id, target = undoable(status, detail.history);
  const top = h('div.title', h('h1', status.service), badge(rolloutState(rollout)),
    h('span.about', rollout && ['build ', h('code', short(rollout.release.build)), ` · ${bytes(rollout.release.sizeBytes)}`,
      rollout.release.commit && [' · commit ', search(rollout.release.commit, h('code', short(rollout.release.commit)))],
      ` · ordered by ${rollout.orderedBy}`]),
    live ? h('button.danger', {
      id: 'rollback', 'data-action': 'rollback', disabled: !mayOrder || !target,
      title: !mayOrder && 'Your role may only view',
    }, target && target !== rollout ? `Withdraw ${short(target.release.build)}…` : 'Roll back…')
      : h('a', {href: link(status.service)}, 'Back to what is happening now'));
  const story = rollout && [timelineCard(rollout, detail.build, now)];
  const notes = h('div.notes', live && waiting(status, now), rollout && verdict(rollout));
  // A status names only a few of the missing hosts, whereas the history has them all.
  const inFull = detail.history.find(r => r.id === rollout?.id && r.ending) ?? rollout;
  if (!live) return [top, notes, h('div.columns', h('div', commitsCard(status, rollout, detail), missingCard(rollout)),
    h('div', story, historyCard(detail.history, rollout)))];
  return [top, notes, progressCard(status), h('div.columns',
    h('div', mapCard(status), troubledCard(status, detail.troubled), rollout && missingCard(inFull),
      commitsCard(status, rollout, detail)),
    h('div', story, bytesCard(status), historyCard(detail.history, rollout)))];
}

function waiting(status, now) {
  const left = status.waitingUntilFleetMs - now, {frozenBecause, sourceTrouble, waitingFor} = status;
  const [, what = waitingFor, why] = waitingFor.match(/^([^:(]*): (.*)$/s) ?? [];
  return [
    frozenBecause && h('p.note.warn', h('span', h('b', 'Frozen until someone thaws it'),
      h('span.why', sentence(frozenBecause)))),
    sourceTrouble && h('p.note.warn', h('span', h('b', 'New commits may go unseen'), h('span.why', sentence(sourceTrouble)))),
    status.traffic && h(status.traffic.startsWith('bad') ? 'p.note.warn' : 'p.note',
      h('span', h('b', 'Verdict from the traffic'), h('span.why', sentence(status.traffic)))),
    waitingFor && !(frozenBecause && waitingFor.includes(frozenBecause)) && h('p.note.busy',
      h('span', h('b', 'Waiting for '), what, h('span.why', why)),
      left > 0 && h('small', `${duration(left)} at most`)),
  ];
}

const causes = {
  CAUSE_VERDICT: 'by its health verdict', CAUSE_OPERATOR: 'by an operator', CAUSE_DEADLINE: 'at the deadline',
  CAUSE_OVERTAKEN: 'for a newer rollout', CAUSE_ABORTED: 'on an abort', CAUSE_STALLED: 'when it had stalled',
};

function verdict(r) {
  const {ending, withdrawal} = r;
  return [
    withdrawal && h('p.note.bad', h('span', h('b', `Withdrawn by ${withdrawal.orderedBy}. `), sentence(withdrawal.reason))),
    ending && h('p.note.' + (succeeded(r) ? 'good' : 'bad'), {id: 'verdict'},
      h('span', h('b', succeeded(r) ? 'Succeeded' : `Rolled back ${causes[ending.cause] ?? ''}`),
        h('span.why', sentence(ending.reason))),
      h('small', `after ${duration(ending.ended.fleetMs - r.accepted.fleetMs)}`)),
  ];
}

function progressCard(status) {
  const parts = split(status.counts), hosts = status.counts?.hosts ?? 0;
  if (!status.build) return h('section.card', `${count(hosts, 'host')}, and no build yet. Merge a commit, or run `,
    h('code', 'fleetwave ship'), '.');
  return h('section.card.progress', {id: 'progress'},
    h('div.figures',
      h('div.total', h('b', percent(status.counts.healthy, hosts)), h('span', `of ${count(hosts, 'host')} healthy on `,
        h('code', short(status.build)),
        status.build !== status.rollout?.release.build && ', the last good build')),
      parts.map(([phase, n]) =>
        h(n ? 'div' : 'div.none', h('b', number(n)), h('span', h('i.swatch.' + phase), phases[phase])))),
    bar(parts, hosts));
}

function timelineCard(r, build, now) {
  const start = +r.accepted.fleetMs, end = +(r.ending?.ended.fleetMs ?? Math.max(now, start)), total = Math.max(end - start, 1);
  const at = stamp => stamp ? +stamp.fleetMs : end;
  const steps = [];
  const step = (phase, name, from, to, note) => steps.push({phase, name, from: Math.max(start, at(from)),
    to: Math.max(start, at(to)), open: !to && !r.ending, note});
  const first = r.waves[0]?.opened, over = r.ending?.decided ?? r.ending?.ended;
  if (build && (build.ready ? build.ready.fleetMs > start : !first)) {
    step('stored', 'Store in two regions', r.accepted, build.ready ?? over);
  }
  step('staged', 'Stage', r.accepted, first ?? over);
  r.policy.wavesPercent.forEach((share, i) => {
    const wave = r.waves[i], name = `Wave ${i + 1} · ${wave ? count(wave.size, 'host') : `${share}%`}`;
    if (!wave) return steps.push({name});
    step('starting', name, wave.opened, wave.reached ?? r.waves[i + 1]?.opened ?? over);
    if (wave.reached && +r.policy.bakeMs) {
      const name = wave.promotedBy ? `Bake, cut short by ${wave.promotedBy}` : 'Bake';
      step('healthy', name, wave.reached, r.waves[i + 1]?.opened ?? over);
    }
  });
  if (r.ending && !succeeded(r)) step('failing', 'Roll back', over, r.ending.ended);
  return card('Timeline',
    `from ${clock(r.accepted)}` + (r.ending ? '' : `, deadline in ${duration(start + +r.policy.deadlineMs - now)}`),
    h('ol.timeline', steps.map(s => s.phase
      ? h(s.open ? 'li.open' : 'li', h('span', s.name),
        h('div', h('i.' + s.phase, {style: `margin-left: ${Math.min(99, 100 * (s.from - start) / total)}%; width: ${100 * (s.to - s.from) / total}%`})),
        h('span', duration(s.to - s.from)))
      : h('li.none', h('span', s.name), h('div'), h('span', r.ending ? 'never' : 'next')))));
}

const sources = {rack: 'Same rack', region: 'Same region', wan: 'Other regions', store: 'Stores'};

function bytesCard(status) {
  const parts = Object.keys(sources).map(source => [source, +(status.flow?.[source + 'Bytes'] ?? 0)]);
  const moved = parts.reduce((sum, [, n]) => sum + n, 0), done = +(status.flow?.doneBytes ?? 0),
    saved = Math.max(0, done - moved);
  if (!done) return card('Bytes by source', null, h('p.quiet', 'No host has fetched any of this build.'));
  const wan = status.regions.length > 1 && sizeOf(status) &&
    (+status.flow.wanBytes + +status.flow.storeBytes) / sizeOf(status) / status.regions.length;
  return card('Bytes by source', `${bytes(moved)} moved`, bar(parts, moved),
    h('ul.sources', parts.map(([source, n]) => h('li', h('span', h('i.swatch.' + source), sources[source]),
      h('span', bytes(n)), h('span', percent(n, moved))))),
    h('p.quiet', {id: 'saved'},
      saved ? ['Deltas, compression and reuse saved ', h('b', `${bytes(saved)} (${percent(saved, done)})`), '.']
        : 'Deltas and compression saved nothing.',
      wan > 0 && [' Each region took in ', h('b', `${wan.toFixed(2)}×`), ' the build.']));
}

function commitState(c, rollout) {
  if (c.culpritBecause) return ['bad', 'Culprit'];
  if (c.dropped) return ['idle', 'Dropped'];
  if (c.shipped) return ['good', 'Shipped'];
  if (c.buildFailure) return ['bad', 'Build failed'];
  if (rollout && +c.seq <= +rollout.toSeq) return rollout.ending ? ['warn', 'Held'] : ['busy', 'Rolling out'];
  return ['idle', c.build ? 'Built, queued' : 'Queued'];
}

function commitsCard(status, rollout, {commits}) {
  const carried = rollout ? Math.max(0, rollout.toSeq - rollout.fromSeq) : 0;
  if (!commits.length) return null;
  const queued = rollout?.id === status.rollout?.id ? status.queuedCommits - (rollout?.ending ? 0 : carried) : 0;
  return card('Commits', `${number(carried)} in this rollout` + (queued > 0 ? `, ${number(queued)} waiting` : ''),
    table(['Commit', 'Subject', 'Author', 'State'], commits.toReversed().map(c =>
      [search(c.id, h('code', c.id.slice(0, 8))), c.subject, c.author, badge(commitState(c, rollout))])));
}

function missingCard(r) {
  const missing = r.ending?.missing ?? [];
  return missing.length > 0 && card('Missing at the ending',
    `${number(r.hostCount - r.ending.healthyCount)} of ${count(r.hostCount, 'host')}; each is brought to the goal when it returns`,
    table(['Host', 'Reason'], missing.slice(0, maxMissingShown).map(m => [search(m.name), m.reason])));
}

function hostState(host, s) {
  if (!host.present) return ['idle', 'Silent'];
  if (!s?.goalBuild) return ['idle', 'Nothing to run'];
  if (s.healthy && s.servingBuild === s.goalBuild) return ['good', 'Healthy'];
  return s.trouble ? ['bad', 'In trouble'] : ['busy', 'On its way'];
}

function troubledCard(status, troubled) {
  const rows = (troubled?.hosts ?? []).map(host => [host, host.services.find(s => s.service === status.service)])
    .filter(([host, s]) => !host.present || s?.trouble);
  return rows.length > 0 && card('Hosts in trouble now',
    `${number(rows.length)} shown; ${count(troubled.total, 'host')} not healthy on the goal`,
    table(['Host', 'State', 'Why'],
      rows.map(([host, s]) => [search(host.node.name), badge(hostState(host, s)), s?.trouble || 'no report'])));
}

function historyCard(history, shown) {
  return history.length > 0 && card('Rollouts', null, table(['Accepted', 'Build', 'Took', 'Ending'],
    history.map(r => r.id === shown?.id ? shown : r).map(r => [
      h('a', {href: link(r.service, r.id), 'aria-current': r === shown && 'true'}, clock(r.accepted)),
        h('code', r.release.build.slice(0, 8)),
      r.ending && duration(r.ending.ended.fleetMs - r.accepted.fleetMs), badge(rolloutState(r))])));
}

export function commitFound(found) {
  const {commit, service} = found;
  const times = [['Queue', 'queue', 'fetching'], ['Build', 'build', 'stored'], ['Transfer', 'transfer', 'staged'],
    ['Start-up', 'start', 'starting'], ['Bake', 'bake', 'healthy']]
    .map(([name, field, colour]) => ({name, colour, ms: +found[field + 'Ms']}));
  const tone = {live: 'good', failed: 'bad', held: 'warn', dropped: 'idle', reverted: 'bad', ignored: 'idle'}[found.stage] ?? 'busy';
  return h('section', h('h2', 'Commit ', h('code', short(commit.id)), badge([tone, sentence(found.stage.replace('_', ' '))])),
    h('p', h('b', commit.subject), h('br'), h('span.quiet', `${commit.author}, in ${service}`)),
    h('p', sentence(found.explanation), found.hostCount > 0 && h('span.quiet',
      ` (live on ${number(found.liveHosts)} of ${count(found.hostCount, 'host')})`)),
    bar(times.map(t => [t.colour, t.ms]), times.reduce((sum, t) => sum + t.ms, 0)),
    h('div.figures', times.map(t => h('div', h('b', duration(t.ms)), h('span', h('i.swatch.' + t.colour), t.name)))),
    h('p.links', found.rollout && h('a', {href: link(service, found.rollout)}, 'Its rollout'),
      h('a', {href: `api/log?${new URLSearchParams({service, commit: commit.id})}`, target: '_blank'}, 'Build log')));
}

export const hostsFound = (query, {hosts, total}) => h('section',
  h('h2', query,
    h('small', hosts.length < total ? `${number(hosts.length)} of ${count(total, 'host')}` : count(total, 'host'))),
  table(['Host', 'Where', 'Service', 'State', 'Serves', 'Goal', ''],
    hosts.flatMap(host => (host.services.length ? host.services : [null]).map(s => [
    host.node.name, `${host.node.region} / ${host.node.rack || 'no rack'}`, s?.service, badge(hostState(host, s)),
    h('code', s?.servingBuild.slice(0, 8)), h('code', s?.goalBuild.slice(0, 8)),
    s?.trouble || host.node.excludedBecause && `excluded: ${host.node.excludedBecause}`]))));

export const rollbackWarning = r => [
  h('p', r.ending ? 'This withdraws build ' : 'This ends the running rollout of build ',
    h('code', short(r.release.build)), ', and bars it from running again.'),
  h('p', r.previous
    ? [`All ${count(r.hostCount, 'host')} go back to `, h('code', short(r.previous.build)), ' at once, with no waves.']
    : h('b', 'There is no earlier build, so the hosts will run nothing.'),
      r.ending && ' The service stays frozen until someone thaws it.'),
];
