// The panels that open over a page. Each reads what it needs, and returns its elements.

import {call, readLog} from './api.js';
import {canaryResults, stageBadge} from './commits.js';
import {h, badge, bar, table} from './dom.js';
import {eventsPanel} from './events.js';
import {bytes, clock, count, duration, number, sentence, short} from './format.js';
import {hostsFound} from './hosts.js';
import {builtCommit, commitLink, commitLinks, link} from './place.js';
import {deliveryReport} from './report.js';
import {rolloutState} from './rollouts.js';

const minHashLength = 4, maxWordsAsked = 200;
const maxHosts = 100, maxCommits = 500, maxRollouts = 50, maxLogCharacters = 200_000;

// panelAt returns the function that reads a place's panel, if it has one, and whether to call it again and again.
export function panelAt(place, services) {
  if (place.find) return {read: () => find(place.find, services()), follows: true};
  if (place.report) return {read: () => deliveryReport(place)};
  if (place.events) return {read: () => eventsPanel(place, words => selectorsFor(words)[0]), follows: true};
  if (place.logs) return {read: () => hostsWithLogs(place), follows: true};
  if (place.host) return {read: () => programLog(place), follows: true};
  if (place.commit) return {read: () => commitWithLog(place), follows: true};
  return place.from && place.to ? {read: () => difference(place)} : null;
}

// selectorsFor returns the ways in which a query may pick hosts. A bare word may be a host's name, a region or a rack.
function selectorsFor(query) {
  if (!query.includes('=')) return ['name', 'region', 'rack'].map(key => ({[key]: {anyOf: query.split(/\s*,\s*/)}}));
  const labels = {};
  for (const word of query.replace(/\s*([=,])\s*/g, '$1').split(/\s+/)) {
    const [, key = 'name', values = word] = word.match(/^([^=]*)=(.*)$/) ?? [];
    labels[key] = {anyOf: [...labels[key]?.anyOf ?? [], ...values.split(',')]};
  }
  return [labels];
}

// find looks for everything at once, since a word such as "beef01" could be anything.
async function find(query, services) {
  const isHex = /^[0-9a-f]{1,64}$/i.test(query), tooShort = isHex && query.length < minHashLength;
  const answers = await Promise.allSettled([
    isHex && !tooShort && call('GetCommit', {commit: query.toLowerCase(), orHotfix: true}),
    ...selectorsFor(query).map(labels => call('ListHosts', {selector: {labels}, limit: maxHosts})),
  ]);
  const [commit, ...hosts] = answers.map(answer => answer.value);
  const named = services.filter(s => s.service.toLowerCase().includes(query.toLowerCase()));
  const results = [
    named.length > 0 && h('section', h('h2', 'Services'), h('p.links', named.map(({service}) => h('a', {href: link({service})}, service)))),
    ...commit ? [commit, ...commit.others].map(found => commitFound(found,
      h('a', {href: link({service: found.service, commit: found.commit.id})}, 'Logs'))) : [],
    ...hosts.map(list => list?.total > 0 && hostsFound(query, list))].filter(Boolean);
  const failure = answers.map(answer => answer.reason).find(error => error && error.code !== 'not_found');
  const nothing = query.includes('=') ? `No host has the labels ${query}.`
    : `${isHex && !tooShort ? `No commit begins with “${query}”. ` : ''}No service, host, region or rack is called “${query}”.`;
  return [results, failure ? h('p', sentence(failure.message)) : results.length === 0 && h('p', nothing, ' Labels work as in region=us-east,eu-west rack=r4.'),
    tooShort && h('p', `“${query}” is too short for a commit: give at least ${minHashLength} characters of its hash.`)];
}

// hostsWithLogs leads to the logs of a service even when no host has failed, as when a bad release passes its health check.
async function hostsWithLogs({service}) {
  const {hosts, total} = await call('ListHosts', {service, limit: maxHosts});
  return hostsFound(`Logs of ${service}`,
    {total, hosts: hosts.map(host => ({...host, services: host.services.filter(s => s.service === service)}))});
}

const logView = text => h('pre.log', {tabindex: 0},
  h('span', text.slice(-maxLogCharacters).replace(/\x1b\[[0-9;]*[A-Za-z]/g, '') || 'Nothing has been printed.'));

const programLog = async ({service, host}) =>
  h('section', h('h2', `${service} on ${host}`, h('small', 'the end of its output, kept up to date')), logView(await readLog({service, host})));

async function commitWithLog({service, commit}) {
  const found = await call('GetCommit', {service, commit, orHotfix: true});
  // The log comes from a store, and the commit is worth showing while none answers.
  const reading = readLog({service: found.service, commit: found.commit.id}).catch(error => sentence(error.message));
  const [log, hosts] = await Promise.all([reading, hostsNamedIn(found)]);
  return h('section', commitFound(found),
    hosts.length > 0 && h('p.links', 'The program\'s log on', hosts.map(host => h('a', {href: link({service: found.service, host})}, host))),
    h('h3', 'Build log'), logView(log));
}

// hostsNamedIn returns the hosts that the account of a commit names, such as one on which it has crashed.
async function hostsNamedIn({service, explanation, commit}) {
  const {barred} = await call('GetService', {service}), bar = barred.find(({build}) => build === commit.build);
  const words = [...commit.canary?.failedOn ?? [], ...`${bar?.reason ?? ''} ${commit.culpritBecause} ${explanation}`.match(/\w([\w.-]{0,61}\w)?/g) ?? []];
  const anyOf = [...new Set(words)].slice(0, maxWordsAsked);
  const {hosts} = await call('ListHosts', {service, selector: {labels: {name: {anyOf}}}, limit: maxHosts}).catch(() => ({hosts: []}));
  return hosts.map(host => host.node.name);
}

const someNames = hosts => hosts.names.join(', ') + (hosts.count > hosts.names.length ? ' and others' : '');

function commitFound(found, moreLinks) {
  const {commit, service} = found, {canary} = commit;
  const times = [[canary ? 'Queue and canaries' : 'Queue', 'queue', 'fetching'], ['Build', 'build', 'stored'], ['Transfer', 'transfer', 'staged'],
    ['Start-up', 'start', 'starting'], ['Bake', 'bake', 'healthy']]
    .map(([name, field, colour]) => ({name, colour, ms: +found[field + 'Ms']}));
  return h('section', h('h2', 'Commit ', h('code', short(commit.id)), stageBadge(found.stage)),
    h('p', h('b', commit.subject), h('br'), h('span.quiet', commit.author ? `${commit.author}, in ${service}` : `In ${service}`)),
    h('p.lines', sentence(found.explanation), found.hostCount > 0 && !found.runsOnce && h('span.quiet',
      ` (live on ${number(found.liveHosts - found.liveCanaryHosts)} of ${count(found.hostCount - found.canaryHosts, 'host')}`,
      found.unknownHosts > 0 && `, and perhaps on ${number(found.unknownHosts)} more`, ')')),
    found.afterMs > 0 && h('p', `It has waited ${duration(+found.afterMs)} for earlier services, as part of the queue.`),
    found.lacks.length > 0 && h('p', 'Without ', commitLinks(found.lacks, service), ': that release lacks these earlier commits, which are held.',
      found.builtFrom && [' It was built from commit ', h('code', short(found.builtFrom)), '.']),
    found.returning && h('div.note.warn', `It was rolled back, and still serves on ${count(found.returning.count, 'host')}: ${someNames(found.returning)}.`),
    found.unreturned && h('div.note.warn', `It may still be serving on ${count(found.unreturned.count, 'silent host')}: ${someNames(found.unreturned)}.`),
    canary && h('p.lines', `Canary run on group ${canary.group} `, badge(canaryResults[canary.result]), ' ',
      !found.explanation.includes(canary.reason) && sentence(canary.reason)),
    found.stages.length > 0 && h('p.links', found.stages.map(s => h('span', {title: s.waitingFor}, `${s.name} `, stageBadge(s.state)))),
    !['reverted', 'dropped', 'ignored', 'tried', 'hotfix'].includes(found.stage) && [
      bar(times.map(t => [t.colour, t.ms]), times.reduce((sum, t) => sum + t.ms, 0)),
      h('div.figures', times.map(t => h('div', h('b', duration(t.ms)), h('span', h('i.swatch.' + t.colour), t.name))))],
    h('p.links', found.rollout && h('a', {href: link({service, rollout: found.rollout})}, 'Its rollout'), moreLinks));
}

// difference compares the releases of two rollouts.
async function difference({service, from, to}) {
  const [a, b, {rollouts}] = await Promise.all([
    call('GetRollout', {rollout: from}), call('GetRollout', {rollout: to}), call('ListRollouts', {service, limit: maxRollouts})]);
  const [low, high] = await Promise.all([a, b].map(async ({release: {commit}}) => commit && +(await call('GetCommit', {service, commit})).commit.seq))
    .then(seqs => seqs.every(Boolean) ? seqs : [], () => []);
  const {added, removed, unlisted} = low ? await commitsBetween(service, a.release, low, b.release, high) : {added: [], removed: []};

  const choice = (end, chosen) => h('select', {'data-end': end, 'aria-label': end},
    [...rollouts, ...rollouts.some(r => r.id === chosen.id) ? [] : [chosen]].map(r => h('option', {value: r.id, selected: r.id === chosen.id},
      [clock(r.accepted), r.release.build.slice(0, 8), r.stage, rolloutState(r)[1]].filter(Boolean).join(' · '))));
  const both = (name, of) => [name, of(a.release), of(b.release)];
  const growth = b.release.sizeBytes - a.release.sizeBytes, [before, after] = [a, b].map(r => settings(r.release.run));
  const changed = [...new Set([...before.keys(), ...after.keys()])].sort().filter(key => before.get(key) !== after.get(key));
  const value = text => text === undefined ? h('span.quiet', 'not set') : h('code', text);
  return h('section.difference', h('h2', `Two releases of ${service}`),
    table(['', 'From', 'To'], [
      ['Rollout', choice('from', a), choice('to', b)],
      both('Build', r => h('code', short(r.build))),
      both('Commit', r => r.commit ? builtCommit(r) : 'shipped by hand'),
      both('Size', r => [bytes(r.sizeBytes), r === b.release && growth !== 0 &&
        h('span.quiet', ` (${bytes(Math.abs(growth))} ${growth > 0 ? 'larger' : 'smaller'})`)])]),
    h('h3', 'Settings'),
    changed.length ? table(['Key', 'From', 'To'], changed.map(key => [h('code', key), value(before.get(key)), value(after.get(key))]))
      : h('p.quiet', 'They are the same.'),
    commitList(added, 'added'), commitList(removed, 'taken away'),
    unlisted > 0 && h('p.quiet', `Up to ${count(unlisted, 'newer commit')} between them are not listed.`),
    added.length + removed.length === 0 && [h('h3', 'Commits'),
      h('p.quiet', low ? 'They are built from the same commits.' : 'The fleet does not know the commits of both.')]);
}

const commitList = (commits, what) => commits.length > 0 && [h('h3', `${count(commits.length, 'commit')} ${what}`),
  table(['Commit', 'Subject', 'Author'], commits.map(c => [commitLink(c.id), c.subject, c.author]))];

// commitsBetween returns the commits that only one of two releases has, newest first. Each release comes with the seq of its commit.
async function commitsBetween(service, from, fromSeq, to, toSeq) {
  const between = Math.abs(toSeq - fromSeq), leftOut = [...from.without, ...to.without].filter(id => from.without.includes(id) !== to.without.includes(id));
  const [{commits}, ...others] = await Promise.all([
    between ? call('ListCommits', {service, afterSeq: Math.min(fromSeq, toSeq), limit: Math.min(between, maxCommits)}) : {commits: []},
    ...leftOut.map(commit => call('GetCommit', {service, commit}))]);
  const records = [...commits, ...others.map(found => found.commit)].sort((x, y) => y.seq - x.seq);
  const contents = (release, seq) => new Map(records
    .filter(c => c.seq <= seq && !release.without.includes(c.id) && (!c.dropped || seq <= Math.max(c.seq, c.droppedAfterSeq))).map(c => [c.id, c]));
  const before = contents(from, fromSeq), after = contents(to, toSeq), onlyIn = (one, other) => [...one.values()].filter(c => !other.has(c.id));
  return {added: onlyIn(after, before), removed: onlyIn(before, after), unlisted: between - maxCommits};
}

// settings maps each key of a run section, such as env.PORT, to its value as text. A secret has only a name and a version.
function settings(value, path = '', into = new Map()) {
  if (typeof value === 'object' && !(Array.isArray(value) && typeof value[0] === 'string')) {
    const named = /(^|\.)(env|secrets)$/.test(path);
    for (const [key, inner] of Object.entries(value ?? {})) {
      settings(inner, (path && `${path}.`) + (named ? key : key.replace(/[A-Z]/g, letter => `_${letter.toLowerCase()}`)), into);
    }
  } else if (!/secrets\.[^.]+\.id$/.test(path)) into.set(path, Array.isArray(value) ? JSON.stringify(value) : String(value));
  return into;
}
