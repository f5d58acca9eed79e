// What needs a person, according to one service's status. The overview and the service's page show the same list.

import {h} from './dom.js';
import {count, number, sentence, short} from './format.js';
import {orderButton} from './orders.js';
import {commitLink, link} from './place.js';
import {causes, succeeded} from './rollouts.js';

// In a large fleet a program has always failed on a few hosts.
const worryingShare = 0.01;

const concern = (tone, title, why, action) => ({tone, title, why, action});
const listed = (names, n) => `${n > 1 ? 'They are' : 'It is'} ${names.join(', ')}` + (n > names.length ? ` and ${number(n - names.length)} more` : '');

// concerns returns the gravest first.
export function concerns(s) {
  const {service, rollout: r, overdue, pendingSettings: settings, canaries} = s, running = r && !r.ending;
  const firstAwaiting = stage => stage.waiting.find(gate => gate.needsApproval && !gate.approvedBy);
  return [
    s.incident && concern('bad', 'Incident: what passed before is failing now', s.incident.reason),
    overdue?.present > 0 && concern('bad', `${count(overdue.present, 'host')} late for a rollback`,
      listed(overdue.presentNames, overdue.present)),
    r?.ending && !succeeded(r) && ['CAUSE_VERDICT', 'CAUSE_DEADLINE', 'CAUSE_STALLED'].includes(r.ending.cause) && {
      ...concern('bad', `Build ${short(r.release.build)} was rolled back ${causes[r.ending.cause]}`, r.ending.reason), isEnding: true},
    s.lacksHosts && concern('bad', 'Too many hosts are silent for a rollout to succeed', s.lacksHosts),
    s.culprits.filter(c => !c.revertedBy && (!c.revert || c.revert.refusal)).map(c => concern('bad',
      ['Commit ', commitLink(c.id, service), ` by ${c.author} needs a fix or a revert`], c.revert?.refusal || c.culpritBecause)),
    s.stages.filter(firstAwaiting).map(stage => [stage.name, firstAwaiting(stage)]).map(([stage, gate]) =>
      concern('warn', `Build ${short(gate.build)} needs an approval to enter ${stage}`,
        gate.changedSettings.length > 0 && `It changes the settings ${gate.changedSettings.join(', ')}.`, orderButton('approve', {service, stage, gate}))),
    running && r.pausedBy && concern('warn', 'Paused until someone resumes it', `By ${r.pausedBy}`, orderButton('resume', r)),
    s.frozenBecause && concern('warn', 'Frozen until someone thaws it', s.frozenBecause, orderButton('thaw', {service})),
    s.sourceTrouble && concern('warn', 'New commits may go unseen', s.sourceTrouble),
    overdue?.silent > 0 && concern('warn', `${count(overdue.silent, 'silent host')} may still serve a release that was rolled back`,
      listed(overdue.silentNames, overdue.silent)),
    settings?.withdrawnWith && concern('warn', `Revision ${settings.revision} of the settings was withdrawn`,
      `It changed ${settings.changes.join(', ')}. Rollouts leave it out until it is applied again.`),
    canaries?.groups > 0 && !canaries.liveGroups && concern('warn', 'No group of canaries is reporting',
      'Commits ship by their waves alone.'),
    !running && s.counts?.faltered > worryingShare * s.counts?.hosts &&
      concern('warn', `The stable build has failed on ${number(s.counts.faltered)} of ${count(s.counts.hosts, 'host')}`,
        `Healthy now: ${number(s.counts.healthy)}.`),
  ].flat().filter(Boolean);
}

// concernNote names the service if one is given.
export const concernNote = ({tone, title, why, action}, service) => h('div.note.' + tone,
  service && h('a.service', {href: link({service})}, service),
  h('span', h('b', title), why && h('span.why', sentence(why))), action);
