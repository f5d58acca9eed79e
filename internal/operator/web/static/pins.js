// The pins of a service.

import {h, badge, card, table} from './dom.js';
import {clock, count, duration, number, sentence, short} from './format.js';
import {orderButton} from './orders.js';
import {commitLink} from './place.js';

const states = {building: ['busy', 'Building'], switching: ['busy', 'Switching'], in_force: ['good', 'In force'], leaving: ['idle', 'Leaving']};
const byRule = pin => pin.kind === 'KIND_KEPT_CANARIES';

function pinnedHosts({pin, hosts, hostNames}) {
  if (hosts) return hostNames.join(', ') + (hosts > hostNames.length ? ` and ${number(hosts - hostNames.length)} more` : '');
  if (pin.order.count) return count(pin.order.count, 'host');
  return Object.keys(pin.order.hosts?.labels ?? {}).length ? 'Selected hosts' : 'The whole service';
}

const pinned = pin => pin.order.ref ? [pin.order.ref, ' ', h('code', pin.refCommit.slice(0, 8))]
  : [h('code', pin.build.slice(0, 8)), pin.base?.commit && [' from ', commitLink(pin.base.commit)]];

function until(pin) {
  if (byRule(pin)) return `Canaries that keep each build for ${duration(+pin.order.forMs)}, since ${clock(pin.opened)}`;
  if (pin.ending) return sentence(pin.ending.reason);
  const ends = [pin.mergedAs ? `commit ${short(pin.mergedAs)} is live` : pin.order.untilMerged && 'merged',
    +pin.order.forMs > 0 && clock({wallUnixMs: +pin.ordered.wallUnixMs + +pin.order.forMs})];
  return [`Until ${ends.filter(Boolean).join(' or ') || 'unpinned'}`, h('span.why.quiet', `${pin.by}: ${pin.order.reason}`)];
}

export const pinsCard = ({service, pins = []}) => pins.length > 0 && h('div', {id: 'pins'}, card('Pins', null,
  table(['Hosts', 'Run', 'Why', 'State', ''], pins.map(status => [
    pinnedHosts(status), pinned(status.pin), until(status.pin),
    [badge(states[status.state]), status.switched > 0 && ` ${number(status.healthy)} of ${number(status.hosts)} healthy`,
      [status.waitingFor && `Waiting for ${status.waitingFor}`, ...status.findings].map(line => line && h('span.why.quiet', sentence(line)))],
    !byRule(status.pin) && !status.pin.ending && orderButton('unpin', {service, pin: status.pin.id})]))));

export const pinsOfCommit = ({pins = []}) => pins.filter(({pin}) => pin.build).map(status =>
  h('p.quiet', `Pinned ${status.hasCommit ? 'with' : 'without'} it: `, pinnedHosts(status), ', on ', pinned(status.pin)));
