// The dashboard's state, and what changes it: the status stream, slower reads beside it, and the operator.

import {call, watch} from './api.js';
import {$, h, show} from './dom.js';
import {duration, sentence} from './format.js';
import {drawMap, listenToMap} from './map.js';
import * as views from './views.js';

const staleAfterMs = 3000;
// Details come from the leader and not from a relay, so they are read sparingly: every detailEveryMs or, when the status
// changes, at most every detailGapMs.
const detailEveryMs = 10_000, detailGapMs = 1000;
const maxCommits = 50, maxRollouts = 12, maxHosts = 100;

const noDetail = {history: [], commits: []};
const state = {
  service: '', rollout: '', // from the URL; no rollout means the latest
  services: null, status: null, detail: noDetail, mayOrder: false,
  currentAt: performance.now(), // when what is shown was last known to be current
  clock: null, // the fleet's clock, and the value of performance.now() when it was read
};

let frame = 0;
function render() {
  frame ||= requestAnimationFrame(() => {
    frame = 0;
    const began = performance.now(), age = began - state.currentAt, stale = age > staleAfterMs;
    document.body.classList.toggle('stale', stale);
    show($('liveness'), stale ? 'Stale' : state.services ? 'Live' : 'Connecting');
    $('stale').hidden = !stale;
    show($('stale'), stale && (state.services
      ? `No update from the fleet's leader for ${duration(age)}. This page may be out of date.`
      : 'No relay or controller has answered yet. `fleetwave doctor` can say why.'));
    show($('services'), views.serviceList(state.services ?? [], state.service));
    show($('main'), page(stale ? state.currentAt : began));
    drawMap();
    performance.clearMeasures('render');
    performance.measure('render', {start: began});
  });
}

function page(moment) {
  const {services, status, detail, clock} = state;
  if (services?.length === 0) {
    return h('p.empty', 'This fleet has no service yet. Describe one with ', h('code', 'fleetwave init'), '.');
  }
  if (services && state.service && !services.some(s => s.service === state.service)) {
    return h('p.empty', `There is no service called ${state.service}.`);
  }
  const rollout = shownRollout();
  if (!status || state.rollout && !rollout) return h('p.empty', detail.error ?? 'Loading…');
  return views.servicePage({status, rollout, detail, now: clock.fleetMs + moment - clock.at, mayOrder: state.mayOrder});
}

const shownRollout = () =>
  [state.status?.rollout, state.detail.rollout].find(r => r && (!state.rollout || r.id === state.rollout));

let stopWatching = () => {};
function navigate() {
  const place = new URLSearchParams(location.hash.slice(1)), service = place.get('service') ?? '';
  if (service !== state.service) Object.assign(state, {status: null, clock: null});
  Object.assign(state, {service, rollout: place.get('rollout') ?? '', detail: noDetail});
  document.title = service ? `${service} · Fleetwave` : 'Fleetwave';
  $('found').close();
  stopWatching();
  if (!document.hidden) stopWatching = watch(service, {all: seeAll, one: seeOne});
  detailRead.about = '';
  render();
}

function seeAll({services, ageMs}) {
  state.services = services;
  if (!state.status) state.currentAt = performance.now() - ageMs;
  const busiest = services.find(s => s.rollout && !s.rollout.ending) ?? services[0];
  if (!state.service && busiest) location.replace(views.link(busiest.service));
  render();
}

function seeOne({services: [status], ageMs, fleetMs}) {
  Object.assign(state, {status, currentAt: performance.now() - ageMs, clock: {fleetMs: +fleetMs, at: performance.now()}});
  readDetail();
  render();
}

const detailRead = {about: '', at: -Infinity, busy: false};
async function readDetail() {
  const {service, status, rollout: chosen} = state, c = status.counts;
  const about = JSON.stringify([chosen, status.epoch, status.rollout?.id, status.queuedCommits, status.waitingFor,
    c?.faltered, c?.present]);
  const since = performance.now() - detailRead.at;
  if (detailRead.busy || detailRead.about && since < (about === detailRead.about ? detailEveryMs : detailGapMs)) return;
  Object.assign(detailRead, {about, at: performance.now(), busy: true});
  let detail;
  try {
    const rollout = chosen && chosen !== status.rollout?.id ? await call('GetRollout', {rollout: chosen}) : status.rollout;
    const live = rollout?.id === status.rollout?.id;
    const carried = live ? 0 : Math.min(rollout.toSeq - rollout.fromSeq, maxCommits);
    const [{rollouts}, {commits}, troubled, build] = await Promise.all([
      call('ListRollouts', {service, limit: maxRollouts}),
      live ? call('ListCommits', {service, newest: true, limit: maxCommits})
        : carried > 0 ? call('ListCommits', {service, afterSeq: rollout.toSeq - carried, limit: carried}) : {commits: []},
      live && call('ListHosts', {service, onlyTroubled: true, limit: maxHosts}),
      rollout && call('GetBuild', {build: rollout.release.build}).catch(() => null), // an old one may have been collected
    ]);
    detail = {rollout, history: rollouts, commits, troubled, build};
  } catch (error) {
    detail = {...state.detail, error: sentence(error.message)};
  }
  detailRead.busy = false;
  if (state.service === service && state.rollout === chosen) state.detail = detail;
  render();
}

// find looks for a commit and for hosts at once, since a name such as "beef01" could be either.
async function find(query) {
  const dialog = $('found'), present = (...body) => show(dialog, h('button.close', {'data-action': 'close'}, 'Close'), body);
  dialog.dataset.query = query;
  present(h('p.quiet', 'Looking…'));
  if (!dialog.open) dialog.showModal();
  const pairs = query.includes('=') ? query.split(/\s+/).map(word => word.split('=')) : [['name', query]];
  const labels = Object.fromEntries(pairs.map(([key, value]) => [key, {anyOf: [value ?? '']}]));
  const [commit, hosts] = await Promise.allSettled([
    /^[0-9a-f]{4,64}$/i.test(query) && call('GetCommit', {commit: query.toLowerCase()}),
    call('ListHosts', {selector: {labels}, limit: maxHosts}),
  ]);
  if (dialog.dataset.query !== query) return;
  const results = [commit.value && views.commitFound(commit.value),
    hosts.value?.total > 0 && views.hostsFound(query, hosts.value)];
  const failure = [commit.reason, hosts.reason].find(error => error && error.code !== 'not_found');
  present(results, !results.some(Boolean) && h('p', failure ? sentence(failure.message)
    : `No commit begins with “${query}”, and no host has that name. Labels work too, as in region=eu-west rack=r4.`));
}

// order is fixed when the dialog opens. It names the rollout, so the fleet refuses it if another has begun since, and
// it keeps its key, so that trying again cannot roll back twice.
let order;
let orderInDoubt; // the order, if the outcome of any attempt at it is unknown
function askToRollBack() {
  const target = state.status && views.undoable(state.status, state.detail.history);
  if (!target || $('rollback')?.disabled !== false) return;
  order = {key: crypto.randomUUID(), service: state.service, rollout: target.id};
  show($('confirm-title'), `Roll back ${state.service}?`);
  show($('confirm-text'), views.rollbackWarning(target));
  show($('confirm-error'));
  $('reason').value = '';
  $('confirm').showModal();
}

async function rollBack() {
  $('really').disabled = true;
  try {
    await call('Rollback', {...order, reason: $('reason').value});
    $('confirm').close();
  } catch (error) {
    orderInDoubt = error.refused ? orderInDoubt : order;
    show($('confirm-error'), orderInDoubt === order
      ? `It is not known whether this was carried out: ${error.message}. Trying again is safe.` : `Refused: ${error.message}`);
  }
  $('really').disabled = false;
}

function stepService(by) {
  const names = (state.services ?? []).map(s => s.service), next = names[names.indexOf(state.service) + by];
  if (next) location.hash = views.link(next);
}

const keys = {
  '/': () => $('query').select(),
  j: () => stepService(1),
  k: () => stepService(-1),
  m: () => document.querySelector('canvas')?.focus(),
  r: askToRollBack,
};
const actions = {
  search: button => find(button.dataset.query),
  rollback: askToRollBack,
  close: button => button.closest('dialog').close(),
};

addEventListener('keydown', e => {
  if (e.key === 'Escape' && e.target === $('query')) e.target.blur();
  if (!keys[e.key] || e.ctrlKey || e.metaKey || e.altKey || e.target.closest('#query, dialog[open]')) return;
  e.preventDefault();
  keys[e.key]();
});
addEventListener('click', e => {
  const button = e.target.closest('[data-action]');
  actions[button?.dataset.action]?.(button);
});
addEventListener('submit', e => {
  e.preventDefault();
  if (e.target !== $('search')) rollBack();
  else if ($('query').value.trim()) find($('query').value.trim());
});
addEventListener('hashchange', navigate);
addEventListener('visibilitychange', navigate);
addEventListener('resize', render);
listenToMap($('main'), render, (region, rack) => find(`region=${region} rack=${rack}`));
setInterval(render, 500);
navigate();

const me = await call('WhoAmI'), role = me.role.replace('ROLE_', '').toLowerCase();
state.mayOrder = role === 'deploy' || role === 'admin';
show($('operator'), me.name, me.name !== role && h('small', role));
