// What is wrong now, as the server has diagnosed it. Every page begins with this.

import {h} from './dom.js';
import {orderButton} from './orders.js';
import {link} from './place.js';
import {rolloutState} from './rollouts.js';

const kinds = {outage: 'Service down', node: 'Fleetwave itself', stuck: 'Stuck', pending: 'Under way'};

export const affecting = (problems, service) => problems.filter(p => !p.services || p.services.includes(service));
export const holdsUp = (problems, service) => problems.some(p => p.holdsUp?.includes(service));

// withCommands sets the parts of a text that are in backquotes as code. It is not for a text that quotes people.
const withCommands = text => text.split('`').map((part, i) => i % 2 ? h('code', part) : part);

function remedy({order, stage, services, hosts, exclusions}, statuses) {
  if (order && exclusions) return h('div.buttons', exclusions.map(({hosts, ...rest}) => orderButton(order, {host: hosts, ...rest})));
  if (order && hosts) return h('div.buttons', hosts.map(host => orderButton(order, {host})));
  const status = order && statuses.find(s => s.service === services[0]);
  if (!status) return null;
  if (order === 'resolve') {
    const {service, singleRun: run} = status, waits = ['RESULT_FAILED', 'RESULT_UNKNOWN'].includes(run?.result) && !run.lost;
    return waits && h('div.buttons', ['runIsDone', 'runAgain', 'skipRun'].map(name => orderButton(name, {service, run: run.id})));
  }
  const {service} = status, atGate = status.stages.find(s => s.name === stage);
  const gate = atGate?.waiting.find(gate => gate.needsApproval && !gate.approvedBy);
  // A problem can arrive before the status that shows it. Its order would then name no state, and end any later pause or freeze.
  if ((order === 'resume' && !status.rollout?.pausedBy) || (order === 'thaw' && !status.frozenBecause)) return null;
  return orderButton(order, {
    resume: status.rollout && {...status.rollout, pause: status.pause}, thaw: {service, frozenBecause: status.frozenBecause, freeze: status.freeze},
    approve: gate && {service, stage: atGate, gate},
  }[order]);
}

// problemList links to each problem's service, unless that is the one on the page.
export const problemList = (problems, statuses, shownService) => problems.map(p => h(`div.problem.${p.kind}.${p.grave ? 'bad' : 'warn'}`,
  h('span.kind', kinds[p.kind]),
  h('div', h('b', p.title), p.detail && h('span.why', p.detail), p.next && h('span.why.quiet', 'Next: ', withCommands(p.next))),
  remedy(p, statuses),
  p.services?.length === 1 && p.services[0] !== shownService && h('a', {href: link({service: p.services[0]})}, `Open ${p.services[0]}`)));

// serviceState is how a service is now. How its last rollout ended is history.
export function serviceState(s, problems) {
  const own = problems.filter(p => p.services?.includes(s.service)), {healthy = 0, down} = s.health ?? {};
  if (s.health?.returning && !down?.count) return ['warn', 'Rolling back'];
  if (own.some(p => p.kind === 'outage')) return ['bad', healthy > 0 ? 'Partly down' : down?.count ? 'Down' : 'Silent'];
  if (s.incident) return ['bad', 'Incident'];
  if (own.some(p => p.grave)) return ['warn', 'Held up'];
  if (s.rollout && !s.rollout.ending) return rolloutState(s.rollout);
  if (s.frozenBecause) return ['warn', 'Frozen'];
  if (holdsUp(own, s.service)) return ['warn', 'Held up'];
  return s.stableBuild ? ['good', s.runsOnce ? 'Done' : 'Running'] : ['idle', 'No build'];
}
