// The opening page, and the list of services beside every page.

import {h, badge, bar, table} from './dom.js';
import {clock, count, number, sentence} from './format.js';
import {orderButton} from './orders.js';
import {commitLink, link} from './place.js';
import {holdsUp, problemList, serviceState} from './problems.js';
import {reportLink} from './report.js';
import {rolloutState} from './rollouts.js';

// healthBar shows whether hosts are up, on any build that has not been rolled back.
const healthBar = ({health}) => bar([['healthy', health?.healthy], ['failing', health?.down?.count], ['silent', health?.silent?.count]]
  .map(([phase, n = 0]) => [phase, n]), health?.hosts);

export const serviceList = (services, problems, chosen) => [
  h('a', {href: link({}), 'aria-current': !chosen && 'page'}, h('b', 'All services')),
  services.map(s => h('a', {href: link({service: s.service}), 'aria-current': s.service === chosen && 'page'},
    h('span', h('b', s.service), badge(serviceState(s, problems))), healthBar(s))),
];

export const attention = (services, problems) => h('div.notes', {id: 'attention'},
  problems.length ? problemList(problems, services) : h('div.note.good', h('b', 'Nothing is broken or stuck.')));

// runs names a service's stable release. That is its first stage's, so it also says how far the release has come.
function runs(s) {
  const behind = s.stages.findIndex(stage => stage.stableBuild !== s.stableBuild || stage.stableCommit !== s.stableCommit);
  return [s.health?.returning && h('span.quiet', 'returning to '), s.stableCommit ? commitLink(s.stableBuiltFrom || s.stableCommit, s.service) : h('code', s.stableBuild.slice(0, 8)),
    s.stableHotfixCommit && h('span.quiet', ' (hotfix)'),
    s.stableBuiltFrom && h('span.quiet', ` without ${count(s.stableWithout.length, 'commit')}`),
    behind > 0 && h('span.quiet', ` as far as ${s.stages[behind - 1].name}`)];
}

const controllerState = c => c.fault ? ['warn', sentence(c.fault)] : c.leads ? ['good', 'Leads'] : ['idle', 'Follows'];

const controllerTable = controllers => h('section.card', {id: 'controllers'}, h('h2', 'Controllers'),
  table(['Name', 'Region', 'State', 'Order'], controllers.map(c => [
    h('b', c.name), c.region, badge(controllerState(c)), !c.leads && !c.fault && orderButton('handOver', {controller: c.name}),
  ])));

export function overview(services, problems, controllers) {
  const rolling = services.filter(s => s.rollout && !s.rollout.ending).length;
  return [
    attention(services, problems),
    h('div.title', h('h1', 'All services'), h('span.about', `${count(services.length, 'service')}, ${number(rolling)} rolling out · `,
      h('a', {href: link({events: '1h'})}, 'Events'), ' · ', reportLink())),
    h('section.card.services', table(['Service', 'State', 'Healthy hosts', 'Runs', 'Queued', 'Last rollout', 'Waiting for'],
      services.map(s => [
        h('a', {href: link({service: s.service})}, h('b', s.service)),
        [badge(serviceState(s, problems)), s.rollout?.stage && !s.rollout.ending && h('span.quiet', ` in ${s.rollout.stage}`)],
        h('div.share', healthBar(s), `${number(s.health?.healthy ?? 0)} of ${number(s.health?.hosts ?? 0)}`,
          s.excluded && `, ${number(s.excluded.count)} excluded`, s.drained && `, ${number(s.drained.count)} drained`),
        runs(s),
        s.queuedCommits > 0 && count(s.queuedCommits, 'commit'),
        s.rollout && h('span.quiet', `${clock(s.rollout.accepted)}, ${rolloutState(s.rollout)[1].toLowerCase()}`),
        h('span.quiet', s.waitingFor && holdsUp(problems, s.service) ? 'See above' : sentence(s.waitingFor)),
      ]))),
    controllers.length > 0 && controllerTable(controllers),
  ];
}
