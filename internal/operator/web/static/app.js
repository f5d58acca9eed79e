// The dashboard's state, and what changes it: the status stream, slower reads beside it, and the operator.

import {call, signOut, watch} from './api.js';
import {maxCommits} from './commits.js';
import {$, h, show} from './dom.js';
import {duration, sentence} from './format.js';
import {drawMap, listenToMap} from './map.js';
import {actAs, askForReason, dismissOrder, giveOrder, leaveOrder} from './orders.js';
import {attention, overview, serviceList} from './overview.js';
import {panelAt} from './panels.js';
import {go, here, link, over} from './place.js';
import {servicePage} from './service.js';

const staleAfterMs = 3000;
// Details come from the leader and not from a relay, so they are read sparingly: every detailEveryMs or, when the status
// changes, at most every detailGapMs. The day's commits are many, and are read every shippedEveryMs.
const detailEveryMs = 5000, detailGapMs = 1500, shippedEveryMs = 60_000, panelEveryMs = 2000, sessionCheckMs = 5000;
const maxRollouts = 30, maxHosts = 100, maxShipped = 2000;

const noDetail = {history: [], commits: [], times: [], barred: [], unread: true};
const state = {
  service: null, rollout: '', // from the address; no rollout means the latest
  services: null, problems: [], controllers: [], status: null, detail: noDetail, shipped: [],
  currentAt: performance.now(), // when what is shown was last known to be current
  reachable: true, // whether the process that serves this page answers
  clock: null, // the fleet's clock, and the value of performance.now() when it was read
};

const isStale = () => performance.now() - state.currentAt > staleAfterMs;

let frame = 0;
function render() {
  frame ||= requestAnimationFrame(() => {
    frame = 0;
    const began = performance.now(), stale = isStale();
    document.body.classList.toggle('stale', stale);
    show($('liveness'), stale ? 'Stale' : state.services ? 'Live' : 'Connecting');
    $('stale').hidden = !stale;
    show($('stale'), staleWarning());
    // A panel covers that warning, and so has its own.
    for (const warning of document.querySelectorAll('.outdated')) show(warning, panelWarning());
    show($('services'), serviceList(state.services ?? [], state.problems, state.service));
    show($('main'), page(stale ? state.currentAt : began));
    drawMap();
    performance.clearMeasures('render');
    performance.measure('render', {start: began});
  });
}

const staleWarning = () => isStale() && whyStale(performance.now());

function whyStale(moment) {
  const age = duration(moment - state.currentAt);
  if (!state.reachable) return `The dashboard's own server does not answer. This page is ${age} old, and the fleet itself may be fine.`;
  return state.services ? `No update from the fleet's leader for ${age}. This page may be out of date.`
    : 'No relay or controller has answered yet. `fleetwave doctor` can say why.';
}

function page(moment) {
  const {services, problems, status, detail, shipped, clock} = state;
  if (!services && problems.length) return attention([], problems);
  if (services && state.service && !services.some(s => s.service === state.service)) {
    return h('p.empty', `There is no service called ${state.service}, or you have no role for it.`);
  }
  if (services?.length === 0) {
    return [problems.length > 0 && attention([], problems),
      h('p.empty', 'This fleet has no service that you may view. Describe one with ', h('code', 'fleetwave init'), '.')];
  }
  if (services && !state.service) return overview(services, problems, state.controllers);
  const rollout = [status?.rollout, detail.rollout].find(r => r && (!state.rollout || r.id === state.rollout));
  if (!status || state.rollout && !rollout) {
    const why = detail.error ?? (isStale() ? 'This cannot be shown until the fleet answers.' : 'Loading…');
    return [problems.length > 0 && attention([], problems), h('p.empty', why)];
  }
  const fleetMs = clock.fleetMs + moment - clock.at, now = {...status.at, fleetMs, wallUnixMs: +status.at.wallUnixMs + fleetMs - status.at.fleetMs};
  return servicePage({status, problems, rollout, detail: {...detail, ageMs: moment - detail.at, overdue: isStale()}, shipped, now});
}

function navigate() {
  const {service = '', rollout = ''} = here(), otherService = service !== state.service;
  $('confirm').close(); // Its order was about the page that has been left.
  if (otherService || rollout !== state.rollout) {
    Object.assign(state, {service, rollout, detail: noDetail});
    detailRead.about = '';
    scrollTo(0, 0);
  }
  if (otherService) {
    Object.assign(state, {status: null, clock: null, shipped: []});
    shippedReadAt = -Infinity;
    watchWhileVisible();
  }
  document.title = service ? `${service} · Fleetwave` : 'Fleetwave';
  showPanel();
  render();
}

let stopWatching = () => {};
function watchWhileVisible() {
  stopWatching();
  if (!document.hidden) stopWatching = watch(state.service, {all: seeAll, problems: seeProblems, controllers: seeControllers, one: seeOne}, reachable => { state.reachable = reachable; });
}

function seeAll({services, ageMs}) {
  state.services = services;
  if (!services.some(s => s.service === state.service)) state.status = null; // It has been deleted, so no more will come.
  if (!state.status) state.currentAt = performance.now() - ageMs;
  render();
}

function seeProblems(problems) {
  state.problems = problems ?? [];
  render();
}

function seeControllers(controllers) {
  state.controllers = controllers ?? [];
  render();
}

function seeOne({services: [status], ageMs, fleetMs}) {
  Object.assign(state, {status, currentAt: performance.now() - ageMs, clock: {fleetMs: +fleetMs, at: performance.now()}});
  readDetail();
  readShipped();
  render();
}

const detailRead = {about: '', at: -Infinity, busy: false};
async function readDetail() {
  const {service, status, rollout: chosen} = state, c = status.counts;
  const about = JSON.stringify([chosen, status.epoch, status.rollout?.id, status.queuedCommits, status.waitingFor,
    status.canaries, c?.faltered, c?.present]);
  const since = performance.now() - detailRead.at;
  if (detailRead.busy || detailRead.about && since < (about === detailRead.about ? detailEveryMs : detailGapMs)) return;
  Object.assign(detailRead, {about, at: performance.now(), busy: true});
  let detail;
  try {
    const rollout = chosen && chosen !== status.rollout?.id ? await call('GetRollout', {rollout: chosen}) : status.rollout;
    if (chosen && rollout.service !== service) return moveToOwnService(rollout);
    const live = rollout?.id === status.rollout?.id;
    const carried = live ? 0 : Math.min(rollout.toSeq - rollout.fromSeq, maxCommits);
    const inFull = {withTimes: true, withStates: true};
    const [{rollouts}, {commits, times = []}, {barred, service: file}, troubled, failed, build] = await Promise.all([
      call('ListRollouts', {service, limit: maxRollouts}),
      live ? call('ListCommits', {service, newest: true, limit: maxCommits, ...inFull})
        : carried > 0 ? call('ListCommits', {service, afterSeq: rollout.toSeq - carried, limit: carried, ...inFull}) : {commits: []},
      call('GetService', {service}),
      live && call('ListHosts', {service, onlyTroubled: true, limit: maxHosts}),
      live && call('ListHosts', {service, onlyRestarted: true, limit: maxHosts}),
      rollout && call('GetBuild', {build: rollout.release.build}).catch(() => null), // an old one may have been collected
    ]);
    detail = {rollout, history: rollouts, commits, times, barred, policy: file?.policy, troubled, failed, build, at: performance.now()};
  } catch (error) {
    detail = {...state.detail, error: sentence(error.message)};
  }
  detailRead.busy = false;
  if (state.service === service && state.rollout === chosen) state.detail = detail;
  render();
}

function moveToOwnService(rollout) {
  detailRead.busy = false;
  if (here().rollout !== state.rollout || !rollout.id.startsWith(state.rollout)) return;
  history.replaceState(null, '', link({...here(), service: rollout.service}));
  navigate();
}

let shippedReadAt;
async function readShipped() {
  const {service, rollout} = state;
  if (rollout || performance.now() - shippedReadAt < shippedEveryMs) return;
  shippedReadAt = performance.now();
  const {commits} = await call('ListShipped', {service, newest: true, limit: maxShipped}).catch(() => ({}));
  if (commits && state.service === service) state.shipped = commits;
}

let panel = null;
const panelWarning = () => staleWarning() || panel?.failure && `This may be out of date: ${panel.failure}`;

async function showPanel() {
  const dialog = $('found'), mine = panel = panelAt(here(), () => state.services ?? []);
  const present = body => show(dialog, h('button.close', {'data-action': 'close'}, 'Close'), h('p.outdated', panelWarning()), body);
  if (!mine) return dialog.close();
  dialog.replaceChildren();
  present(h('p.quiet', 'Looking…'));
  if (!dialog.open) dialog.showModal();
  let hasContents = false;
  do {
    try {
      const body = await mine.read();
      hasContents = true;
      mine.failure = '';
      if (panel === mine) present(body);
    } catch (error) {
      // What was read before an outage stays, under a warning. It goes only if the fleet answers that it is no longer to be shown.
      hasContents &&= !['not_found', 'permission_denied'].includes(error.code);
      mine.failure = hasContents && error.message;
      if (panel === mine && !hasContents) present(h('p', sentence(error.message)));
    }
    do await new Promise(done => setTimeout(done, panelEveryMs)); while (document.hidden);
  } while (mine.follows && panel === mine);
}

function stepService(by) {
  const names = ['', ...(state.services ?? []).map(s => s.service)], next = names[names.indexOf(state.service) + by];
  if (next !== undefined) go(link({service: next}));
}

const keys = {
  '/': () => $('query').select(),
  j: () => stepService(1),
  k: () => stepService(-1),
  m: () => document.querySelector('canvas')?.focus(),
  r: () => $('rollback')?.click(),
};
const actions = {
  order: askForReason,
  close: button => button.closest('#found') ? go(over()) : $('confirm').close(),
  dismiss: dismissOrder,
  'sign-out': signOut,
};

addEventListener('keydown', e => {
  if (e.key === 'Escape' && e.target === $('query')) e.target.blur();
  if (!keys[e.key] || e.ctrlKey || e.metaKey || e.altKey || e.target.closest('#query, dialog[open]')) return;
  e.preventDefault();
  keys[e.key]();
});
addEventListener('click', e => {
  const button = e.target.closest('[data-action]'), anchor = e.target.closest('a[href]');
  actions[button?.dataset.action]?.(button);
  if (!anchor || e.ctrlKey || e.metaKey || e.shiftKey) return;
  e.preventDefault();
  go(anchor.href);
});
addEventListener('submit', async e => {
  e.preventDefault();
  if (e.target === $('search')) return $('query').value.trim() && go(over({find: $('query').value.trim()}));
  await giveOrder();
  detailRead.about = '';
});
addEventListener('change', e => e.target.dataset.end && go(link({...here(), [e.target.dataset.end]: e.target.value})));
$('found').addEventListener('cancel', () => go(over()));
$('found').addEventListener('close', () => panel && !$('found').open && go(over()));
$('confirm').addEventListener('close', leaveOrder);
addEventListener('popstate', navigate);
addEventListener('visibilitychange', watchWhileVisible);
addEventListener('resize', render);
listenToMap($('main'), render, (region, rack) => go(over({find: `region=${region} rack=${rack}`})));
setInterval(render, 500);
// In an outage no status comes, and so nothing else would try these again.
setInterval(() => state.status && state.detail.error && !document.hidden && readDetail(), detailEveryMs);
// A stream that has stopped does not say why. If the session has ended, a call finds that out and signs in again.
setInterval(() => isStale() && !document.hidden && call('ListRollouts', {limit: 1}).catch(() => {}), sessionCheckMs);
navigate();

const me = await call('WhoAmI'), role = me.role.replace('ROLE_', '').toLowerCase();
actAs(me);
show($('operator'), me.name, me.name !== role && h('small', role),
  location.pathname === '/' && h('button.link', {'data-action': 'sign-out'}, 'Sign out'));
