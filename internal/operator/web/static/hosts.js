// Tables of hosts.

import {h, badge, card, table} from './dom.js';
import {count, number} from './format.js';
import {hostLink, logLink} from './place.js';

const maxMissingShown = 1000, maxFailuresReported = 20;

function hostState(host, s) {
  if (host.node.retired) return ['idle', 'Has left'];
  if (!host.present) return ['idle', 'Silent'];
  if (s?.overdueFrom) return ['bad', 'Late for a rollback'];
  if (!s?.goalBuild) return ['idle', 'Nothing to run'];
  if (s.healthy && s.servingBuild === s.goalBuild) return ['good', s.inTryout ? 'Healthy, in a tryout' : s.pinned ? 'Healthy, pinned' : 'Healthy'];
  return s.trouble ? ['bad', 'In trouble'] : ['busy', 'On its way'];
}

const failures = s => s?.failures >= maxFailuresReported ? `${s.failures}+` : s?.failures ?? 0;

// troubledCard lists the hosts on which the program has failed and been restarted, and those that are in trouble now.
export function troubledCard({service}, {failed, troubled}) {
  const hosts = new Map([failed, troubled].flatMap(list => list?.hosts ?? []).map(host => [host.node.name, host]));
  const rows = [...hosts.values()].map(host => [host, host.services.find(s => s.service === service)])
    .filter(([host, s]) => !host.present || s?.trouble || s?.failures || s?.overdueFrom)
    .sort(([, a], [, b]) => (b?.failures ?? 0) - (a?.failures ?? 0));
  return rows.length > 0 && h('div', {id: 'failures'}, card('Restarts and failures by host',
    `${number(rows.length)} shown; ${count(failed.total, 'host')} with failures, ${number(troubled.total)} not healthy on the goal`,
    table(['Host', 'State', 'Failures', 'Why', ''], rows.map(([host, s]) => [hostLink(host.node.name), badge(hostState(host, s)),
      failures(s), h('span.clipped', s?.trouble || !host.present && 'no report'), logLink(service, host.node.name)]))));
}

export function missingCard(r) {
  const missing = r.ending?.missing ?? [];
  return missing.length > 0 && card('Not waited for',
    `${number(r.hostCount - r.ending.healthyCount)} of ${count(r.hostCount, 'host')}; each is brought to the goal when it returns`,
    table(['Host', 'Reason'], missing.slice(0, maxMissingShown).map(m => [hostLink(m.name), m.reason])));
}

const describeTurn = ({drain}, s) => s?.neededBy ? `waits, since ${s.neededBy} has no healthy replica to spare`
  : drain && `${!s || s.drained && !s.stopping ? 'drained' : 'draining'}: ${drain.reason}`;

export const hostsFound = (query, {hosts, total}) => h('section',
  h('h2', query,
    h('small', hosts.length < total ? `${number(hosts.length)} of ${count(total, 'host')}` : count(total, 'host'))),
  table(['Host', 'Where', 'Service', 'State', 'Serves', 'Goal', 'Failures', '', ''],
    hosts.flatMap(host => (host.services.length ? host.services : [null]).map(s => [
      host.node.name, `${host.node.region} / ${host.node.rack || 'no rack'}`, s?.service, badge(hostState(host, s)),
      s?.servesUnrecorded ? 'not on record' : h('code', s?.servingBuild.slice(0, 8)), h('code', s?.goalBuild.slice(0, 8)), failures(s),
      s?.trouble || describeTurn(host.node, s) || host.node.excludedBecause && `excluded: ${host.node.excludedBecause}`,
      s && logLink(s.service, host.node.name)]))));
