// A service's page, as functions from the fleet's messages to elements.

import {canaryResults, commitsCard, partInTrial, plotCard} from './commits.js';
import {h, badge, bar, card, table} from './dom.js';
import {bytes, clock, count, duration, elapsed, number, percent, sentence, short} from './format.js';
import {missingCard, troubledCard} from './hosts.js';
import {mapCard, phases, sizeOf, split} from './map.js';
import {orderButton} from './orders.js';
import {builtCommit, commitLink, link, over} from './place.js';
import {affecting, holdsUp, problemList, serviceState} from './problems.js';
import {reportLink} from './report.js';
import {causes, changesNothing, inEarlyBake, isRestart, lastUndone, newSecrets, onlyRotates, rolloutState, runsOnce, succeeded, toUndo, undoable} from './rollouts.js';
import {figuresTable, withoutFigures} from './traffic.js';

export function servicePage({status, problems, rollout, detail, shipped, now}) {
  const live = rollout?.id === status.rollout?.id, {service} = status;
  // Once a rollout has been undone, the title is about what hosts went back to.
  const undone = live && rollout?.ending && (rollout.withdrawal || !succeeded(rollout));
  const subject = undone || live && isRestart(rollout) && rollout.ending ? undoable(status, detail.history) : rollout;
  const runs = status.health?.returning ? 'Returning to' : 'Runs';
  const top = h('div.title', h('h1', service), badge(live ? serviceState(status, problems) : rolloutState(rollout)),
    live ? buttons(status, detail) : h('a.buttons', {href: link({service})}, 'Back to what is happening now'),
    h('span.about', {id: 'about'}, subject ? about(subject, live && runs) : status.stableBuild && [`${runs} build `, h('code', short(status.stableBuild))],
      rollout && [(subject || status.stableBuild) && ' · ', h('a', {href: over({logs: 'hosts'})}, 'Logs'),
        ' · ', h('a', {href: over({events: '1h'})}, 'Events'), ' · ', reportLink()]));
  const notes = h('div.notes', live && liveNotes(status, problems, now), rollout && verdict(live ? lastUndone(rollout, detail.history) : rollout, rollout, live), missingDetail(detail));
  const story = rollout && timelineCard(rollout, detail.build, now), history = historyCard(detail.history, rollout);
  // A status names only a few of the missing hosts, whereas the history has them all.
  const missing = rollout && missingCard(detail.history.find(r => r.id === rollout.id && r.ending) ?? rollout);
  const commits = commitsCard(status, rollout, detail, now);
  const traffic = trafficCard(rollout, live ? status.traffic : '');
  if (!live) return [top, notes, traffic, commits, h('div.columns', h('div', story, missing), h('div', history))];
  return [top, notes, progressCard(status), traffic, stagesCard(status, detail, now), commits, h('div.columns',
    h('div', troubledCard(status, detail), !status.runsOnce && mapCard(status), plotCard(shipped, detail.commits, status.stages[0]), missing,
      barsCard(service, detail.barred)),
    h('div', story, dataCard(status), hotfixCard(status), tryoutsCard(service, status.tryouts), pinsCard(service, status.pins), canariesCard(status.canaries, now), history, bytesCard(status)))];
}

function missingDetail({unread, overdue, error}) {
  if (!error && !(unread && overdue)) return null;
  return note('warn', `The tables of commits, rollouts and hosts ${unread ? 'are missing' : 'may be out of date'}`,
    error ?? 'They come from the fleet\'s leader, which does not answer.');
}

// runs is the verb for a rollout that has ended. A page about the past has none.
const about = (r, runs) => [
  runs ? r.ending ? `${runs} build ` : isRestart(r) ? 'Restarting build '
    : newSecrets(r) ? `Rolling out ${newSecrets(r)}, on build ` : 'Rolling out build ' : 'Build ', h('code', short(r.release.build)), r.stage && ` in ${r.stage}`,
  ` · ${bytes(r.release.sizeBytes)}`, r.release.commit && [' · commit ', builtCommit(r.release)], ` · ordered by ${r.orderedBy}`,
  r.previous && !isRestart(r) && [' · ', differenceLink(r, 'What changed')]];

const differenceLink = (r, label) => h('a', {href: over({from: r.previous.rollout, to: r.id})}, label);

const hasRestartablePrograms = ({service, runsOnce, readers}) => service !== 'fleetwave-agent' && !runsOnce && readers.length === 0;

// The buttons keep their order as rollouts come and go.
function buttons(status, detail) {
  const r = status.rollout, running = r && !r.ending && r, target = undoable(status, detail.history);
  return h('div.buttons', {id: 'orders'},
    orderButton('pause', !r?.pausedBy && running), orderButton('promote', running && !r.pausedBy && inEarlyBake(r) && r), orderButton(isRestart(running) ? 'abortRestart' : 'abort', running),
    orderButton('restart', status.stableBuild && !running && !status.restart && hasRestartablePrograms(status) && {service: status.service}),
    orderButton('freeze', (!status.frozenBecause || status.fleetFreezes.length > 0) && {service: status.service}),
    // Just after a rollback, another would take out a build that has done nothing wrong. It gets neither a colour nor a key.
    orderButton('rollback', !status.runsOnce && toUndo(target, detail.history), target && target !== r && !onlyRotates(r) && !isRestart(r) ? {quiet: true} : {id: 'rollback'}));
}

const trafficTones = {good: 'good', bad: 'bad', undecided: 'idle'};

const note = (tone, title, why) => h('div.note.' + tone, h('span', h('b', title), why && h('span.why', sentence(why))));

function whenSettingsGo({rollOut, frozen, dueSecrets}) {
  if (!rollOut) return 'with the next build';
  if (!frozen) return 'by itself';
  return dueSecrets.length > 0 ? 'by itself as far as secrets go. Anything else waits for the thaw' : 'once the service is thawed';
}

function liveNotes(status, problems, now) {
  const left = status.waitingUntilFleetMs - now.fleetMs, {service, waitingFor, pendingSettings: settings} = status;
  const [, what = waitingFor, why] = waitingFor.match(/^([^:(]*): (.*)$/s) ?? [];
  const [, traffic, evidence] = status.traffic.match(/^(good|bad|undecided): (.*)$/s) ?? [];
  return [
    problemList(affecting(problems, service), [status], service),
    status.after?.length > 0 && note('idle', `It comes after ${status.after.join(', ')}`, 'a commit reaches its hosts only once it is live or ignored there'),
    waitingFor && !holdsUp(problems, service) && h('div.note.busy',
      h('span', h('b', 'Waiting for '), what, h('span.why', why)),
      left > 0 && h('small', `${duration(left)} at most`)),
    traffic && note(trafficTones[traffic], `The verdict from the traffic is ${traffic}`, withoutFigures(evidence)),
    status.restart && !(isRestart(status.rollout) && !status.rollout.ending) &&
      note('busy', `A restart of ${count(status.restart.hostCount, 'host')} is next`, `It was ordered by ${status.restart.by}.`),
    settings && !settings.withdrawnWith && note('busy', `Revision ${settings.revision} of the settings is pending`,
      `It changes ${settings.changes.join(', ')}, and goes out ${whenSettingsGo(settings)}.`),
  ];
}

// verdict says how a rollout ended. On the live page that is history, so it has no colour.
function verdict(r, latest, live) {
  const {ending, withdrawal} = r;
  if (!ending) return null;
  const what = isRestart(r) || runsOnce(r) ? rolloutState(r)[1] : withdrawal ? `Withdrawn by ${withdrawal.orderedBy}` : !succeeded(r) ? `Rolled back ${causes[ending.cause] ?? ''}`
    : changesNothing(r) ? 'Succeeded, and changed nothing' : 'Succeeded';
  const tone = live ? 'idle' : succeeded(r) && !withdrawal ? 'good' : 'bad';
  return h('div.note.' + tone, {id: 'verdict'},
    h('span', live && [r === latest ? 'The last rollout, of ' : 'The last rollback, of ', newSecrets(r) || ['build ', h('code', short(r.release.build))], ': '], h('b', what),
      h('span.why', sentence(withdrawal?.reason ?? withoutFigures(ending.reason)))),
    h('small', withdrawal ? `at ${clock(withdrawal.committed)}` : `at ${clock(ending.ended)}, after ${duration(elapsed(r.accepted, ending.ended))}`));
}

const runResults = {
  RESULT_UNSPECIFIED: ['busy', 'Under way'], RESULT_DONE: ['good', 'Done'], RESULT_FAILED: ['bad', 'Failed'],
  RESULT_UNKNOWN: ['bad', 'Outcome unknown'], RESULT_TO_RETRY: ['warn', 'May run again'], RESULT_SKIPPED: ['warn', 'Skipped'],
};

const singleRunCard = ({singleRun: run, health}) => h('section.card', {id: 'single-run'},
  h('p', `Each commit runs in its turn, at most once, on one of ${count(health?.hosts ?? 0, 'host')}. `,
    run?.host && ['The run of build ', h('code', short(run.build)), ` on ${run.host}: `, badge(runResults[run.result])]));

function progressCard(status) {
  if (status.runsOnce) return singleRunCard(status);
  const parts = split(status.counts), hosts = status.counts?.hosts ?? 0;
  const pinned = status.pins.reduce((sum, pin) => sum + pin.hosts, 0);
  const inTryouts = status.tryouts.filter(tryout => tryout.state === 'STATE_RUNNING').reduce((sum, tryout) => sum + tryout.hosts.length, 0);
  if (!status.build) return h('section.card', `${count(hosts, 'host')}, and no build yet. Merge a commit, or run `,
    h('code', 'fleetwave ship'), '.');
  return h('section.card.progress', {id: 'progress'},
    h('div.figures',
      h('div.total', h('b', percent(status.counts.healthy, hosts)), h('span', `of ${count(hosts, 'host')} healthy on `,
        status.stages.length > 0 && status.rollout?.ending ? 'the builds of their stages'
          : status.rollout && !status.rollout.ending && newSecrets(status.rollout) ? newSecrets(status.rollout)
          : [h('code', short(status.build)), status.build !== status.rollout?.release.build && ', the last good build'],
        status.excluded && `; ${number(status.excluded.count)} more excluded`,
        status.drained && `; ${number(status.drained.count)} more drained`,
        status.awaitingDrain && `; ${number(status.awaitingDrain.count)} draining`,
        pinned > 0 && `; ${number(pinned)} pinned`, inTryouts > 0 && `; ${number(inTryouts)} in a tryout`)),
      parts.map(([phase, n]) =>
        h(n ? 'div' : 'div.none', h('b', number(n)), h('span', h('i.swatch.' + phase), phases[phase])))),
    bar(parts, hosts));
}

function timelineCard(r, build, now) {
  const at = stamp => elapsed(r.accepted, stamp ?? r.ending?.ended ?? now), total = Math.max(at(), 1);
  const steps = [];
  const step = (phase, name, from, to, note) => steps.push({phase, name, from: at(from), to: at(to), open: !to && !r.ending, note});
  const first = r.waves[0]?.opened, decided = r.ending?.decided ?? r.ending?.ended;
  if (build && (build.ready ? +build.ready.fleetMs > +r.accepted.fleetMs : !first)) {
    step('stored', 'Store in two regions', r.accepted, build.ready ?? decided);
  }
  step('staged', 'Fetch the build', r.accepted, first ?? decided);
  r.policy.wavesPercent.forEach((share, i) => {
    const wave = r.waves[i], name = `Wave ${i + 1} · ${wave ? count(wave.size, 'host') : `${share}%`}` +
      (wave?.extraHosts ? ` and ${wave.extraHosts} extra` : '');
    if (!wave) return steps.push({name});
    step('starting', name, wave.opened, wave.reached ?? r.waves[i + 1]?.opened ?? decided);
    if (wave.reached && +r.policy.bakeMs) {
      const name = wave.promotedBy ? `Bake, cut short by ${wave.promotedBy}` : 'Bake';
      step('healthy', name, wave.reached, r.waves[i + 1]?.opened ?? decided);
    }
  });
  if (r.ending && !succeeded(r)) step('failing', isRestart(r) ? 'Stop the restart' : runsOnce(r) ? 'End the run' : 'Order the rollback', decided, r.ending.ended);
  return card('Timeline',
    `from ${clock(r.accepted)}` + (r.ending ? '' : `, deadline in ${duration(+r.accepted.fleetMs + +r.policy.deadlineMs - now.fleetMs)}`),
    h('ol.timeline', steps.map(s => s.phase
      ? h(s.open ? 'li.open' : 'li', h('span', s.name),
        h('div', h('i.' + s.phase, {style: `margin-left: ${Math.min(99, 100 * s.from / total)}%; width: ${100 * (s.to - s.from) / total}%`})),
        h('span', duration(s.to - s.from)))
      : h('li.none', h('span', s.name), h('div'), h('span', r.ending ? 'never' : 'next')))),
    r.waves.flatMap((wave, i) => wave.findings.map(finding => h('p.quiet', h('b', `Wave ${i + 1}: `), withoutFigures(finding)))));
}

function trafficCard(r, soFar) {
  const ofWaves = r?.waves.flatMap((wave, i) => wave.findings.map(finding => [`Wave ${i + 1}`, finding])) ?? [];
  const figures = figuresTable([...ofWaves, [`Wave ${r?.waves.length}`, r?.ending?.reason ?? ''], ['So far', soFar]]);
  return figures && h('div', {id: 'traffic'}, card('Verdicts from the traffic', null, figures));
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

function stagesCard(status, detail, now) {
  const {service, stages, rollout, health} = status, {history} = detail;
  const release = r => [h('code', r.build.slice(0, 8)), r.commit && [h('span.quiet', ' from '), builtCommit(r)]];
  const stable = stage => ({build: stage.stableBuild, commit: stage.stableCommit, builtFrom: stage.stableBuiltFrom, without: stage.stableWithout});
  const inForce = stage => history.find(r => r.stage === stage.name && succeeded(r) && !r.withdrawal && !onlyRotates(r) && !isRestart(r) && r.release.build === stage.stableBuild);
  const atGate = (stage, gate) => h('div.gate',
    h('span', release(gate), h('span.why', gate.waitingFor && `Waiting for ${gate.waitingFor}`,
      gate.soakEndsFleetMs > now.fleetMs && ` (${duration(gate.soakEndsFleetMs - now.fleetMs)} of soak left)`,
      gate.approvedBy && ` · approved by ${gate.approvedBy}`)),
    gate.needsApproval && !gate.approvedBy && orderButton('approve', {service, stage, gate}));
  return stages.length > 0 && card('Stages', null, h('ol.stages', {id: 'stages'}, stages.map(stage => h('li',
    h('h3', stage.name, stage.rollout && stage.rollout === rollout?.id && badge(rolloutState(rollout)), h('small', count(stage.hosts, 'host'))),
    h('div.gate', h('span', stage.stableBuild ? [health?.returning ? 'Is to run ' : 'Runs ', release(stable(stage))] : 'Runs nothing yet'),
      !stage.rollout && inForce(stage) && orderButton('rollback', toUndo(inForce(stage), history), {quiet: true})),
    stage.waiting.length > 0 && h('div.scroll', h('p.quiet', 'At its gate'), stage.waiting.map(gate => atGate(stage, gate)))))));
}

const canariesCard = (canaries, now) => canaries && card('Canaries',
  `${count(canaries.hosts, 'host')}; ${number(canaries.liveGroups)} of ${count(canaries.groups, 'group')} reporting`,
  canaries.running.length ? table(['Group', 'Commit', 'For', 'State'], canaries.running.map(run => [
    run.group, [run.commit ? commitLink(run.commit) : 'The stable build', h('span.why.quiet', partInTrial(run))],
    duration(elapsed(run.started, now)),
    badge(run.opened ? canaryResults[run.result] : ['idle', 'Fetching'])])) : h('p.quiet', 'No build is being tried.'));

const dataCard = ({readers, reads}) => readers.length + reads.length > 0 && h('div', {id: 'data'},
  readers.length > 0 ? card('Data', 'A host is healthy once these programs are healthy on it', readers.map(reader => h('p', h('a', {href: link({service: reader})}, reader))))
    : card('Data that it reads', null, reads.map(read => h('p', read))));

const hotfixCard = ({service, hotfixes}) => hotfixes.length > 0 && h('div', {id: 'hotfix'}, card('Hotfix', null,
  hotfixes.map(({id, ref, description, holds}) => [h('p', `${description}.`), holds && orderButton('endHotfix', {service, hotfix: id, ref})])));

const tryoutBadges = {
  STATE_BUILDING: ['idle', 'Building'], STATE_WAITING: ['idle', 'Waiting'], STATE_RUNNING: ['busy', 'Running'],
  STATE_PASSED: ['good', 'Passed'], STATE_FAILED: ['bad', 'Failed'], STATE_STOPPED: ['idle', 'Stopped'],
};

const tryoutsCard = (service, tryouts) => tryouts.length > 0 && h('div', {id: 'tryouts'}, card('Tryouts', 'Unmerged code on a few hosts',
  tryouts.map(tryout => h('div.entry',
    h('p', h('b', tryout.ref), ' ', badge(tryoutBadges[tryout.state]), ' ', h('span.quiet', `${short(tryout.commit)} by ${tryout.by}`)),
    tryout.hosts.length > 0 && h('p', `On ${tryout.hosts.join(', ')}`),
    h('p.quiet.lines', tryout.outcome || tryout.waitingFor && `Waiting for ${tryout.waitingFor}`),
    !tryout.outcome && orderButton('endTryout', {service, tryout: tryout.id})))));

const pinsCard = (service, pins) => pins.length > 0 && h('div', {id: 'pins'}, card('Pinned hosts', 'Rollouts neither reach nor count them',
  pins.map(pin => h('div.entry',
    h('p', h('b', pin.names.join(', ') + (pin.hosts > pin.names.length ? ` and ${number(pin.hosts - pin.names.length)} more` : ''))),
    h('p', pin.build ? ['Kept on ', h('code', short(pin.build)), h('span.quiet', ` · ${number(pin.healthy)} of ${number(pin.hosts)} healthy`)]
      : badge(['idle', 'Waits for a rollout or a canary run'])),
    h('p.lines', `${pin.by} at ${clock(pin.since)}: ${pin.reason}`),
    pin.leaving > 0 && pin.leaving === pin.hosts ? badge(['idle', 'Unpinned, and waiting to switch'])
      : orderButton('unpin', {service, pin: pin.id, hosts: pin.hosts === 1 ? pin.names[0] : count(pin.hosts, 'host')})))));

const barsCard = (service, barred) => barred.length > 0 && h('div', {id: 'bars'}, card('Barred builds', null,
  table(['Build', 'Why', ''], barred.toReversed().map(({build, reason, bar}) => [
    h('code', short(build)), h('span.clipped', sentence(reason)),
    orderButton('unbar', {service, build, bar})]))));

function historyCard(history, shown) {
  return history.length > 0 && card('Rollouts', null, table(['Accepted', 'Build', 'Took', 'Ending', ''],
    history.map(r => r.id === shown?.id ? shown : r).map(r => [
      h('a', {href: link({service: r.service, rollout: r.id}), 'aria-current': r === shown && 'true'}, clock(r.accepted)),
      [h('code', r.release.build.slice(0, 8)), h('span.why.quiet', r.release.commit && [commitLink(r.release.builtFrom || r.release.commit), ' '],
        [r.stage, isRestart(r) ? 'restart' : newSecrets(r) ? 'secret' : r.settingsOnly ? 'settings' : !r.chosenBecause && `by ${r.orderedBy}`].filter(Boolean).join(', '))],
      r.ending && duration(elapsed(r.accepted, r.ending.ended)), badge(rolloutState(r)), r.previous && !isRestart(r) && differenceLink(r, 'Diff')])));
}
