// A service's commits on their way from merge to fleet, and the plot of how long that has taken.

import {h, badge, card, table} from './dom.js';
import {clock, count, duration, elapsed, number, sentence, timeOfDay} from './format.js';
import {commitLink, over} from './place.js';

export const maxCommits = 50;

export const canaryResults = {
  RESULT_UNSPECIFIED: ['busy', 'Running'], RESULT_PASSED: ['good', 'Passed'], RESULT_FAILED: ['bad', 'Failed'],
  RESULT_CANCELLED: ['idle', 'Cancelled'],
};

export const partInTrial = run => run.round > 0 && `${run.control ? 'The control' : 'The suspect'}, in round ${run.round} of a trial`;

const tones = {
  live: 'good', failed: 'bad', reverted: 'bad', held: 'warn', withdrawn: 'warn', unknown: 'warn',
  waiting: 'idle', built: 'idle', dropped: 'idle', ignored: 'idle', not_reached: 'idle',
};

// stageBadge shows the fleet's word for a commit's stage. The page never works one out for itself.
export const stageBadge = stage => badge([tones[stage] ?? 'busy', sentence(stage.replaceAll('_', ' '))]);

// remark gives the reason for a commit's stage, unless the commit is simply taking its course.
function remark({state, shipped, culpritBecause}) {
  if (state?.stage === 'live') return culpritBecause ? `Shipped with its fix: ${culpritBecause}` : shipped && `Shipped at ${clock(shipped)}`;
  const routine = ['REASON_IN_ROLLOUT', 'REASON_BUILDING', 'REASON_ON_CANARIES', 'REASON_PREFETCHING', 'REASON_AWAITS_TRAIN'];
  return state && !routine.includes(state.reason) && sentence(state.summary);
}

// steps returns the time that a commit has spent on each step, as `fleetwave where` gives it. The times were read ageMs ago, so
// the step that is under way counts on from there. A run on the canaries is a part of the queue.
function steps(c, times, ageMs, now) {
  if (!times || c.ignored || c.dropped && !c.shipped) return Array(5).fill(null);
  const spent = {build: +times.buildMs, queue: +times.queueMs, rollout: +times.transferMs + +times.startMs + +times.bakeMs};
  let open = null;
  if (!c.shipped && !c.revertedBy) {
    open = c.state?.stage === 'rolling_out' ? 'rollout' : spent.build > 0 && !c.built ? 'build' : 'queue';
    spent[open] += ageMs;
  }
  const cell = (ms, underWay) => underWay ? h('b.open', duration(ms)) : ms > 0 && duration(ms);
  return [
    cell(spent.build, open === 'build'), cell(spent.queue, open === 'queue'),
    c.canary && h('span.toned.' + canaryResults[c.canary.result][0], {title: c.canary.reason}, duration(elapsed(c.canary.started, c.canary.ended ?? now))),
    cell(spent.rollout, open === 'rollout'), cell(spent.build + spent.queue + spent.rollout, open),
  ];
}

export function commitsCard(status, rollout, {commits, times, ageMs}, now) {
  if (!commits.length) return null;
  const leftOut = release => release?.without.length ?? 0;
  const carried = rollout?.toSeq > 0 ? Math.max(0, rollout.toSeq - rollout.fromSeq - leftOut(rollout.release) + leftOut(rollout.previous)) : 0;
  const queued = rollout?.id === status.rollout?.id ? status.queuedCommits - (rollout?.ending ? 0 : carried) : 0;
  return h('div.commits', {id: 'commits'},
    card(`Commits, from merge to ${status.stages[0]?.name ?? 'fleet'}`,
      `${number(carried)} in this rollout` + (queued > 0 ? `, ${number(queued)} waiting` : '') +
        (commits.length >= maxCommits ? `; only the newest ${maxCommits} are listed` : ''),
      table(['Commit', 'Subject', 'Merged', 'Build', 'Queue', '(Canary)', 'Rollout', 'In all', 'State'], commits.map((c, i) => [
        commitLink(c.id), [c.subject, h('span.quiet', ` · ${c.author}`), h('span.why.clipped', remark(c))], c.seen && clock(c.seen),
        ...steps(c, times[i], ageMs, now), c.state && stageBadge(c.state.stage)]).reverse())));
}

const hourMs = 3600_000, dayMs = 24 * hourMs;

// plotCard has a dot for each commit that shipped in the last day. The time axis covers as much of the day as has dots.
// The newest commits are read more often than the day's, and so take precedence.
export function plotCard(ofTheDay, newest, firstStage) {
  const now = Date.now(), commits = new Map([...ofTheDay, ...newest].map(c => [c.id, c]));
  const dots = [...commits.values()].filter(c => c.shipped && !c.ignored && !c.revertedBy && now - c.shipped.wallUnixMs < dayMs)
    .map(c => ({id: c.id, at: +c.seen.wallUnixMs, ms: elapsed(c.seen, c.shipped)}));
  if (!dots.length) return null;
  const times = dots.map(dot => dot.ms).sort((a, b) => a - b), quantile = q => times[Math.ceil(q * times.length) - 1];
  const unit = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800].map(s => 1000 * s).find(ms => 4 * ms >= times.at(-1)) ?? hourMs;
  const top = Math.max(1, Math.ceil(times.at(-1) / unit / 2)) * unit * 2;
  const oldest = now - Math.min(...dots.map(dot => dot.at));
  const width = [hourMs / 15, hourMs / 3, hourMs, 4 * hourMs, 12 * hourMs].find(ms => ms > oldest) ?? dayMs;
  const label = ms => ms >= 120_000 && ms % 60_000 === 0 ? `${ms / 60_000} min` : `${ms / 1000} s`;
  return card(`Merge to healthy${firstStage ? ` in ${firstStage.name}` : ''}, over the last day`,
    `${count(dots.length, 'commit')}; median ${duration(quantile(.5))}, 95th percentile ${duration(quantile(.95))}`,
    h('div.plot', {id: 'plot'},
      [0, .5, 1].map(y => h('span.level', {style: `bottom: ${100 * y}%`}, h('span', label(y * top)))),
      [0, .25, .5, .75, 1].map(x => h('span.tick', {style: `left: ${100 * x}%`}, timeOfDay(now - (1 - x) * width))),
      dots.map(dot => h('a', {
        href: over({commit: dot.id}), title: `${dot.id.slice(0, 8)}: ${duration(dot.ms)}`, tabindex: -1,
        style: `left: ${Math.max(0, 100 - 100 * (now - dot.at) / width).toFixed(1)}%; bottom: ${100 * dot.ms / top}%`,
      }))));
}
