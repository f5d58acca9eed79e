// The opening page, and the list of services beside every page.

import {concernNote, concerns} from './concerns.js';
import {h, badge, bar, card, table} from './dom.js';
import {clock, count, number, sentence} from './format.js';
import {split} from './map.js';
import {commitLink, link} from './place.js';
import {rolloutState} from './rollouts.js';

const stateOf = s => badge(s.frozenBecause ? ['warn', 'Frozen'] : rolloutState(s.rollout));

export const serviceList = (services, chosen) => [
  h('a', {href: link({}), 'aria-current': !chosen && 'page'}, h('b', 'All services')),
  services.map(s => h('a', {href: link({service: s.service}), 'aria-current': s.service === chosen && 'page'},
    h('span', h('b', s.service), stateOf(s)), bar(split(s.counts), s.counts?.hosts))),
];

export function overview(services) {
  const all = services.flatMap(s => concerns(s).map(concern => ({concern, service: s.service})));
  const gravestFirst = ['bad', 'warn'].flatMap(tone => all.filter(({concern}) => concern.tone === tone));
  const rolling = services.filter(s => s.rollout && !s.rollout.ending).length;
  return [
    h('div.title', h('h1', 'All services'), h('span.about', `${count(services.length, 'service')}, ${number(rolling)} rolling out`)),
    card('Needs a person', null, h('div.notes', {id: 'attention'}, gravestFirst.length
      ? gravestFirst.map(({concern, service}) => concernNote(concern, service)) : h('p.quiet', 'Nothing does.'))),
    h('section.card.services', table(['Service', 'State', 'Healthy hosts', 'Runs', 'Queued', 'Last rollout', 'Waiting for'],
      services.map(s => [
        h('a', {href: link({service: s.service})}, h('b', s.service)),
        [stateOf(s), s.rollout?.stage && h('span.quiet', ` in ${s.rollout.stage}`)],
        h('div.share', bar(split(s.counts), s.counts?.hosts), `${number(s.counts?.healthy ?? 0)} of ${number(s.counts?.hosts ?? 0)}`),
        s.stableCommit ? commitLink(s.stableCommit, s.service) : h('code', s.stableBuild.slice(0, 8)),
        s.queuedCommits > 0 && count(s.queuedCommits, 'commit'),
        s.rollout && clock(s.rollout.accepted),
        h('span.quiet', sentence(s.waitingFor)),
      ]))),
  ];
}
