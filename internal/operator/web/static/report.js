// The panel with the figures of `fleetwave report`, for one service or for all.

import {call} from './api.js';
import {h, table} from './dom.js';
import {count, duration, number} from './format.js';
import {link, over} from './place.js';

const periods = [7, 30, 90, 365], usualDays = 30, dayMs = 86_400_000, maxRows = 200;

export const reportLink = () => h('a', {id: 'report-link', href: over({report: usualDays})}, 'Report');

const times = d => d.count > 0 && [duration(d.medianMs), h('span.quiet', ` (${duration(d.p95Ms)})`)];

const row = (name, f) => [name, number(f.deployments), f.deploymentsPerDay.toFixed(2), number(f.leadTime.count), times(f.leadTime),
  `${number(f.rolledBack + f.withdrawn)} (${(100 * f.failureRate).toFixed(1)}%)`, times(f.timeToRestore)];

export async function deliveryReport({service, report}) {
  const days = periods.includes(+report) ? +report : usualDays;
  const {sinceUnixMs, total, services} = await call('GetDeliveryReport', {service, sinceUnixMs: Date.now() - (days - 1) * dayMs});
  const since = new Date(+sinceUnixMs).toISOString().slice(0, 10);
  const busiest = services.toSorted((a, b) => b.deployments - a.deployments).slice(0, maxRows);
  return h('section', {id: 'report'}, h('h2', `What ${service || 'all services'} delivered`, h('small', `since ${since}, in UTC`)),
    h('p.links', periods.map(n => n === days ? h('b', count(n, 'day')) : h('a', {href: over({report: n})}, count(n, 'day')))),
    services.length === 0 ? h('p.quiet', 'No rollout has ended in that time.') : [
      table(['Service', 'Deployed', 'A day', 'Commits', 'Lead time', 'Failed', 'Rolled back after'], [
        ...services.length > 1 ? [row(h('b', 'All'), total)] : [],
        ...busiest.map(f => row(h('a', {href: link({service: f.service})}, f.service), f))]),
      h('p.quiet', 'Each time is the median, with the 95th percentile in brackets.',
        services.length > maxRows && [` These are the ${maxRows} busiest services: `, h('code', 'fleetwave report --limit 0'), ' lists all.'])]);
}
