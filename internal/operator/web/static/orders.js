// The orders that a person can give, their buttons, and the dialog that asks for a reason.

import {call} from './api.js';
import {$, h, show, withCode} from './dom.js';
import {short} from './format.js';
import {inLastWave, newSecrets, runsOnce} from './rollouts.js';

const build = id => h('code', short(id));
const steer = action => r => ({rollout: r.id, action});
const resolve = result => ({service, run}) => ({service, run, result});
// A subject with labels stands for all the hosts that they select, and its host says in words which those are.
const selector = labels => ({labels: Object.fromEntries(Object.entries(labels).map(([key, anyOf]) => [key, {anyOf}]))});
const changeNode = action => ({host, labels, areMost}) => labels ? {hosts: selector(labels), confirmed: areMost, action} : {name: host, confirmed: areMost, action};

const brief = release => release.build.slice(0, 8);

// afterUndoing says what hosts will run once a rollout has been undone.
function afterUndoing({release, previous}) {
  if (!previous) return 'nothing';
  return previous.build === release.build && previous.id !== release.id ? `the earlier settings of ${brief(previous)}` : brief(previous);
}

// Each order is about a subject, which has a service, a host or a controller. Its role is deploy unless it says otherwise. If it changes what
// hosts run, its outcome completes its label. Its request names the state that the page showed, and is refused in any other.
// An order that undoes something has a preview: the call with which the controllers say all that it would do. The page words none of that.
const orders = {
  pause: {
    label: 'Pause', method: 'Steer', request: steer('ACTION_PAUSE'),
    explain: r => runsOnce(r) ? ['The run is not counted as done until it is resumed. One that has begun goes on, and its deadline still runs.'] : [[inLastWave(r)
      ? ['Every host has been told to run build ', build(r.release.build), ', and keeps it. The rollout cannot succeed until it is resumed.']
      : ['No further wave opens for build ', build(r.release.build), '.'], ' The rollout\'s deadline still runs.']],
  },
  resume: {
    label: 'Resume', method: 'Steer', request: r => ({...steer('ACTION_RESUME')(r), pausedBy: r.pausedBy, pause: r.pause || undefined}),
    explain: r => [['The rollout of build ', build(r.release.build), inLastWave(r) ? ' can succeed once its last bake is over.' : ' goes on to its next wave.']],
  },
  promote: {
    label: 'Promote', method: 'Steer', request: r => ({...steer('ACTION_PROMOTE')(r), wave: r.waves.length}),
    outcome: r => `${brief(r.release)} to wave ${r.waves.length + 1}`,
    explain: r => [['This cuts the present bake of build ', build(r.release.build), ' short, and opens the next wave.']],
  },
  abort: {
    label: 'Abort', method: 'Steer', preview: 'PreviewSteer', request: steer('ACTION_ABORT'), dangerous: true,
    outcome: r => runsOnce(r) ? 'the run' : newSecrets(r) ? `the rollout of ${newSecrets(r)}` : `and return to ${afterUndoing(r)}`,
    hint: 'Ends the rollout, and bars no build.',
    explain: r => [newSecrets(r) ? `This ends the rollout of ${newSecrets(r)}. Hosts keep their build.`
      : [`This ends the ${runsOnce(r) ? 'run' : 'rollout'} of build `, build(r.release.build), ', and does not bar it.']],
  },
  restart: {
    label: 'Restart', method: 'Restart', request: ({service}) => ({service}),
    explain: () => ['This replaces each program by a fresh one of the same release, in the service\'s waves, once no other rollout is running.',
      'Canaries, and pinned or drained hosts, are left out.'],
  },
  abortRestart: {
    label: 'Abort the restart', method: 'Steer', request: steer('ACTION_ABORT'),
    explain: () => ['No further host restarts. Those that have done so keep their new programs.'],
  },
  rollback: {
    label: 'Roll back', method: 'Rollback', preview: 'PreviewRollback', dangerous: true, outcome: r => `to ${afterUndoing(r)}`,
    hint: 'Takes the release off every host, and bars a new build from running again.',
    request: r => ({service: r.service, rollout: r.id, stage: r.stage}),
    explain: r => [
      [r.ending ? 'This withdraws build ' : 'This ends the running rollout of build ', build(r.release.build),
        r.settingsOnly || r.release.build === r.previous?.build ? ' with its new settings.' : '.',
        !r.previous && h('b', ' There is no earlier build, so the hosts will run nothing.'),
        r.stage && ' It leaves any other stage that gets this release, or a later one, meanwhile.',
        !r.ending && (r.previous ? ' If the rollout succeeds first, it is withdrawn.' : ' If the rollout succeeds first, this order is refused.')],
    ],
  },
  approve: {
    label: 'Approve', method: 'Approve', request: ({service, stage, gate}) => ({service, stage: stage.name, rollout: gate.rollout}),
    outcome: ({stage, gate}) => `${gate.build === stage.stableBuild && gate.changedSettings.length ? 'new settings' : brief(gate)} for ${stage.name}`,
    explain: ({stage, gate}) => [
      ['This lets build ', build(gate.build), ` into ${stage.name}, once any soak and window allow it.`],
      [gate.build === stage.stableBuild && 'That build runs there already. ',
        gate.changedSettings.length > 0 && `It comes with new settings: ${gate.changedSettings.join(', ')}.`]],
  },
  freeze: {
    label: 'Freeze', method: 'Freeze', request: ({service}) => ({service}),
    explain: () => ['No rollout starts until someone thaws the service. Commits are still built.'],
  },
  thaw: {
    label: 'Thaw', method: 'Thaw', request: ({service, frozenBecause, freeze}) => ({service, frozenBecause, freeze: freeze || undefined}),
    explain: () => ['Rollouts may start again, and commits that have been waiting will ship.',
      'If a commit was rolled back, merge its fix or its revert first. Otherwise the thaw is refused.'],
  },
  endHotfix: {
    label: 'End the hotfix', method: 'Hotfix', role: 'ROLE_ADMIN', request: ({service, hotfix}) => ({service, hotfix, end: true}),
    explain: ({ref}) => [`If ${ref} has yet to ship, it is called off. Otherwise the next commit replaces it, even if that lacks its change.`],
  },
  endTryout: {
    label: 'End the tryout', method: 'Try', request: ({service, tryout}) => ({service, ref: tryout, end: true}),
    explain: () => ['Its hosts go back to the release that they ran before, and then follow rollouts again.'],
  },
  runIsDone: {
    label: 'Count the run as done', method: 'Resolve', request: resolve('RESULT_DONE'),
    explain: () => ['It is never started again, and its commit goes on to the services after this one. Check first that its work is done.'],
  },
  runAgain: {
    label: 'Let it run again', method: 'Resolve', request: resolve('RESULT_TO_RETRY'), dangerous: true,
    explain: () => ['It is started once more. The last run may have done some or all of its work.'],
  },
  skipRun: {
    label: 'Skip the run', method: 'Resolve', request: resolve('RESULT_SKIPPED'),
    explain: () => ['Its work is left to the next commit. It goes on to the services after this one only once that has run.'],
  },
  unpin: {
    label: 'Unpin', method: 'Unpin', request: ({service, pin}) => ({service, pin}), outcome: ({hosts}) => hosts,
    explain: ({hosts}) => [`This lets ${hosts} go to the stable release, as soon as no rollout is running, and follow rollouts again.`],
  },
  exclude: {
    label: 'Exclude', method: 'ChangeNode', role: 'ROLE_ADMIN', request: changeNode('ACTION_EXCLUDE'), outcome: ({host}) => host,
    explain: ({host, areMost}) => [
      `No rollout of any service counts ${host} from now on. An excluded host still follows its goal, and counts again once it has been away and is back.`,
      areMost && h('b', 'Most hosts of a service are then out of the count, and its rollouts succeed on the rest alone.')].filter(Boolean),
  },
  include: {
    label: 'Include', method: 'ChangeNode', role: 'ROLE_ADMIN', request: changeNode('ACTION_INCLUDE'), outcome: ({host}) => host,
    explain: ({host}) => [`Rollouts that start from now on count ${host} again.`],
  },
  handOver: {
    label: 'Hand over to', method: 'HandOver', role: 'ROLE_ADMIN', request: ({controller}) => ({to: controller}), outcome: ({controller}) => controller,
    explain: ({controller}) => [`The leader makes way for ${controller}. Rollouts and orders wait for the few seconds of an election, and programs keep running.`],
  },
  unbar: {
    label: 'Lift the bar', method: 'LiftBar', role: 'ROLE_ADMIN', request: ({service, build, bar}) => ({service, build, bar: bar || undefined}),
    explain: bar => [['Build ', build(bar.build), ' may be rolled out again. Say what was at fault, if the build was not.']],
  },
};

let me = null;
export const actAs = operator => { me = operator; };

// may only decides which buttons are enabled. The fleet checks each order for itself.
function may(role, service) {
  const ranks = ['ROLE_VIEW', 'ROLE_DEPLOY', 'ROLE_ADMIN'];
  const held = me?.scope ? [me.scope.everywhere, me.scope.services[service]] : [me?.role];
  return held.some(r => ranks.indexOf(r) >= ranks.indexOf(role));
}

const labelOf = (order, subject) => subject && order.outcome ? `${order.label} ${order.outcome(subject)}` : order.label;

// orderButton is disabled if there is no subject, or if the person's role does not allow the order. A quiet one is not red.
export function orderButton(name, subject, {id, quiet} = {}) {
  const {role = 'ROLE_DEPLOY', dangerous, hint} = orders[name], allowed = subject && may(role, subject.service);
  return h(dangerous && !quiet ? 'button.danger' : 'button', {
    id, 'data-action': 'order', 'data-order': name, 'data-subject': JSON.stringify(subject), disabled: !allowed,
    title: subject && !allowed ? `This needs the role ${role.slice(5).toLowerCase()} for ${subject.service ?? 'the whole fleet'}` : hint,
  }, `${labelOf(orders[name], subject)}…`);
}

// pending is the order that the dialog is about. It is fixed when the dialog opens, and keeps its key, so that trying again cannot
// carry it out twice.
let pending;
// unattended has the orders that were sent, and whose dialog was closed before their fate was known. Closing takes nothing back.
const unattended = new Set();

export function askForReason(button) {
  const order = orders[button.dataset.order], subject = JSON.parse(button.dataset.subject);
  const name = `${order.label}${['Resolve', 'LiftBar', 'Approve', 'Try', 'Hotfix'].includes(order.method) ? ' for' : ''} ${subject.service ?? subject.controller ?? subject.host}`;
  pending = {name, method: order.method, request: {key: crypto.randomUUID(), ...order.request(subject)}};
  show($('confirm-title'), `${name}?`);
  show($('confirm-text'), order.explain(subject).map(paragraph => h('p', paragraph)));
  show($('really'), labelOf(order, subject));
  $('really').className = order.dangerous ? 'danger solid' : 'solid';
  $('reason').value = '';
  showOrders();
  showPreview(pending, order.preview);
  $('confirm').showModal();
}

// showPreview holds no order up, since a rollback must not wait for controllers that are slow to answer a question.
async function showPreview(order, method) {
  const place = $('confirm-preview');
  place.ariaBusy = Boolean(method);
  show(place, method && h('p.quiet', 'Asking the controllers what this would do…'));
  if (!method) return;
  const {services, code, message} = await call(method, {...order.request, key: undefined}).catch(error => error);
  if (order !== pending) return;
  place.ariaBusy = false;
  if (!services && refusals.includes(code) && !order.sent) {
    Object.assign(order, {error: message, wouldBeRefused: true});
    show(place);
    return showOrders();
  }
  show(place, services?.map(({lines}) => h('dl', lines.map(({label, text}) => [h('dt', label), h('dd', withCode(text))])))
    ?? h('p', h('b', 'It is not known what else this would change'), `: ${message}.`));
}

const refusals = ['failed_precondition', 'invalid_argument', 'not_found', 'permission_denied'];

export async function giveOrder() {
  const order = pending;
  if (order.underWay || order.wouldBeRefused) return;
  Object.assign(order, {sent: true, underWay: true, error: null});
  showOrders();
  try {
    await call(order.method, {...order.request, reason: $('reason').value});
    order.done = true;
  } catch (error) {
    order.error = error.message;
    order.inDoubt ||= !error.refused;
  }
  order.underWay = false;
  if (order === pending && order.done) $('confirm').close();
  showOrders();
}

// leaveOrder is called when the dialog has closed, for any reason.
export function leaveOrder() {
  if ($('confirm').open) return; // It is about another order by now.
  pending = null;
  showOrders();
}

export function dismissOrder(button) {
  for (const order of unattended) if (order.request.key === button.dataset.key) unattended.delete(order);
  showOrders();
}

function fate(order) {
  if (order.done) return 'This was carried out.';
  if (order.underWay) return 'This has been sent, and may still go through. It cannot be taken back.';
  if (order.inDoubt) return `It is not known whether this was carried out, and it may still go through: ${order.error}.`;
  return order.error && `Refused: ${order.error}`;
}

let shown;
function showOrders() {
  if (shown && shown !== pending && !shown.done && (shown.underWay || shown.inDoubt)) unattended.add(shown);
  shown = pending;
  show($('unattended'), [...unattended].map(order => h(`div.note.${order.done ? 'good' : 'warn'}`,
    h('span', h('b', `${order.name}: `), fate(order)),
    !order.underWay && h('button', {'data-action': 'dismiss', 'data-key': order.request.key}, 'Dismiss'))));
  if (!pending) return;
  const sent = pending.underWay || pending.inDoubt;
  $('really').disabled = Boolean(pending.underWay || pending.wouldBeRefused);
  show($('cancel'), sent ? 'Close' : 'Cancel');
  show($('confirm-error'), fate(pending), pending.inDoubt && !pending.underWay && ' Trying again is safe.');
}
