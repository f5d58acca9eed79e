// The timeline: orders, waves and canary runs, and what has happened on which hosts.

import {call} from './api.js';
import {h, badge, table} from './dom.js';
import {clock, count, number, sentence} from './format.js';
import {here, hostLink, link, logLink} from './place.js';

const maxEvents = 200, hostsNamed = 3;
const periods = {'15m': ['15 minutes', 15], '1h': ['hour', 60], '1d': ['day', 24 * 60], all: ['', 0]};
const tones = {order: 'warn', crash: 'bad', incident: 'bad', switch: 'busy'};

const moved = change => link({...here(), ...change});
const withSeconds = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});

function hostsOf({service, kind, hosts, hostCount}) {
  const named = hosts.slice(0, hostsNamed), more = hostCount - named.length;
  return [named.map((name, i) => [i > 0 && ', ', hostLink(name)]), more > 0 && (named.length ? ` and ${number(more)} more` : count(more, 'host')),
    kind === 'crash' && named.length > 0 && [' · ', logLink(service, named[0])]];
}

function row(e, ofOneService) {
  const lasted = e.lastUnixMs - e.unixMs >= 1000, ofARollout = e.kind === 'rollout' || e.kind === 'wave';
  return [
    [clock({wallUnixMs: e.unixMs}), lasted && h('span.why.quiet', `until ${withSeconds.format(+e.lastUnixMs)}`)],
    ...ofOneService ? [] : [e.service && h('a', {href: link({service: e.service, events: here().events})}, e.service)],
    badge([tones[e.kind] ?? 'idle', sentence(e.kind)]),
    [e.kind === 'order' ? e.text : sentence(e.text), ofARollout && [' · ', h('a', {href: link({service: e.service, rollout: e.rollout})}, 'Show')]],
    hostsOf(e),
  ];
}

// eventsPanel takes a place, in which events is the length of the period, until its end, and on a selector in words.
export async function eventsPanel({service = '', events: period, until = '', on = ''}, labelsOf) {
  const minutes = periods[period]?.[1], end = +until || Date.now();
  const list = await call('ListEvents', {
    service, limit: maxEvents, sinceUnixMs: minutes ? Math.floor(end / 1000) * 1000 - minutes * 60_000 : 0, untilUnixMs: +until || 0,
    hosts: on ? {labels: labelsOf(on)} : undefined,
  }).catch(error => { // A mistyped selector must leave the box in which to correct it.
    if (on && ['not_found', 'invalid_argument'].includes(error.code)) return {events: [], relaysMissing: [], mistake: sentence(error.message)};
    throw error;
  });
  const known = +list.hostsKnownSinceUnixMs, oldest = +list.events[0]?.unixMs;
  return h('section', {id: 'events'},
    h('h2', `Events of ${service || 'all services'}`, h('small', until ? `until ${clock({wallUnixMs: until})}` : 'newest first, kept up to date')),
    h('p.links', Object.entries(periods).map(([name, [words]]) => {
      const label = words ? `Last ${words}` : 'All';
      return name === period ? h('b', label) : h('a', {href: moved({events: name})}, label);
    }), until && h('a', {href: moved({until: ''})}, 'Back to now'),
    h('input', {'data-end': 'on', value: on, 'aria-label': 'Only these hosts', placeholder: 'Hosts, as in rack=r7', spellcheck: false})),
    h('div.notes', list.relaysMissing.length > 0 && h('div.note.warn', h('span', h('b', 'What has happened on some hosts is missing'),
      h('span.why', `These relays do not answer: ${list.relaysMissing.join(', ')}.`))),
    known > 0 && !(list.more && oldest > known) && h('p.quiet', `Some relays have forgotten what happened before ${clock({wallUnixMs: known})}.`)),
    list.events.length === 0 ? h('p.quiet', list.mistake ?? 'Nothing has happened in that time.')
      : table(['When', ...service ? [] : ['Service'], 'Kind', 'What', 'Hosts'], list.events.toReversed().map(e => row(e, service))),
    list.more && oldest > 0 && h('p', h('a', {href: moved({until: oldest + 1})}, 'Earlier events')));
}
