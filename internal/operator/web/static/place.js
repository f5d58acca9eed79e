// Where the reader is. All of it is in the address's query, so a link shows others the same, and survives their sign-in.
//
//   service, rollout   the page; with neither it is the overview, and with no rollout it is what is happening now
//   find, logs, host, commit, from and to   a panel over the page: a search, the hosts' logs, one of them, a commit, or two releases
//   events, until, on   the panel of events: the length of its period, the end of that, and the hosts that it is about

import {h} from './dom.js';

export const here = () => Object.fromEntries(new URLSearchParams(location.search));

export function link(place) {
  const query = new URLSearchParams(Object.entries(place).filter(([, value]) => value));
  return query.size ? `?${query}` : './';
}

// over is the present page with a panel over it, or with none.
export const over = (panel = {}) => link({service: here().service, rollout: here().rollout, ...panel});

export function go(address) {
  history.pushState(null, '', address);
  dispatchEvent(new PopStateEvent('popstate'));
}

export const commitLink = (id, service = here().service) =>
  h('a', {href: service === here().service ? over({commit: id}) : link({service, commit: id})}, h('code', id.slice(0, 8)));
export const commitLinks = (ids, service) => ids.map((id, i) => [i > 0 && ', ', commitLink(id, service)]);
// builtCommit names the commit that a release was really built from. One that leaves commits out is not on the branch.
export const builtCommit = ({commit, builtFrom, without}, service) => builtFrom
  ? [commitLink(builtFrom, service), ', which is ', commitLink(commit, service), ' without ', commitLinks(without, service)] : commitLink(commit, service);
export const hostLink = name => h('a', {href: over({find: name})}, name);
export const logLink = (service, host) => h('a', {href: link({service, host})}, 'Log');
