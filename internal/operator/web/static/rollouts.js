// What the fields of a rollout mean.

export const succeeded = r => r.ending?.outcome === 'OUTCOME_SUCCEEDED';
// A restart brings no release, so no rollback is about it.
export const isRestart = r => Boolean(r?.release?.restartOf);

export const runsOnce = r => Boolean(r.release?.run?.once);

// Nothing is rolled back after a single run.
const runEndings = {CAUSE_RUN_FAILED: 'Failed', CAUSE_RUN_UNKNOWN: 'Outcome unknown'};

export function rolloutState(r) {
  if (!r) return ['idle', 'No build'];
  if (r.withdrawal) return ['bad', 'Withdrawn'];
  if (r.ending && isRestart(r)) return succeeded(r) ? ['good', 'Restarted'] : ['bad', 'Restart stopped'];
  if (r.ending && runsOnce(r) && !succeeded(r)) return ['bad', runEndings[r.ending.cause] ?? 'Stopped'];
  if (r.ending) return succeeded(r) ? ['good', 'Succeeded'] : ['bad', 'Rolled back'];
  if (r.pausedBy) return ['warn', 'Paused'];
  return ['busy', r.waves.length ? `Wave ${r.waves.length} of ${r.policy.wavesPercent.length}` : 'Fetching'];
}

export const causes = {
  CAUSE_VERDICT: 'by its health verdict', CAUSE_OPERATOR: 'by an operator', CAUSE_DEADLINE: 'at the deadline',
  CAUSE_OVERTAKEN: 'for a newer rollout', CAUSE_ABORTED: 'on an abort', CAUSE_STALLED: 'when it had stalled',
  CAUSE_RUN_FAILED: 'because its run failed', CAUSE_RUN_UNKNOWN: 'with an unknown outcome',
  CAUSE_INCIDENT: 'because of an incident', CAUSE_UNCONFIRMED: 'by a bare majority of controllers, unconfirmed',
};

// A rollback keeps the newest secrets, so it passes over a success that changed nothing else.
const withoutVersions = run => JSON.stringify(run, (_, value) => value?.name && value.version ? value.name : value);
export const onlyRotates = ({release, previous}) => release.build === previous?.build && release.id !== previous.id && !release.restartOf &&
  Boolean(release.run) && withoutVersions(release.run) === withoutVersions(previous.run);

// versionsIn maps the names of a run section's secrets to their versions.
function versionsIn(run) {
  const versions = {};
  JSON.stringify(run, (_, value) => value?.name && value.version ? versions[value.name] = value.version : value);
  return versions;
}

// newSecrets names what a rollout brings if that is only new versions of secrets, and is otherwise false.
export function newSecrets(r) {
  if (!onlyRotates(r)) return false;
  const before = versionsIn(r.previous.run);
  return Object.entries(versionsIn(r.release.run)).filter(([name, version]) => version !== before[name])
    .map(([name, version]) => `version ${version} of the secret ${name}`).join(' and ');
}

// A rollback of data leaves its readers as they are, so it passes over a rollout that changed nothing else.
const onlyChangesReaders = ({release, previous}) => release.run?.readers?.length > 0 && release.build === previous?.build && release.id !== previous.id;

// undoable is the rollout that a rollback would undo, if any: the running one, or else the success that is in force.
// A running rollout that only repeats that success is undone with it.
const repeats = r => r.release.id && r.release.id === r.previous?.id;
export const undoable = (status, history) => [status.rollout, ...history].find(r => r && !r.withdrawal && !isRestart(r) && !onlyRotates(r) && !onlyChangesReaders(r) &&
  (r.ending ? succeeded(r) && r.release.build === status.stableBuild : r === status.rollout && !repeats(r)));

// toUndo returns a rollout with the release that undoing it leads back to as its previous one. It is null if the history
// shows none. A release that succeeded twice in a row, as after a revert, is undone as a whole.
export function toUndo(rollout, history) {
  let first = rollout;
  while (first?.ending && repeats(first)) first = history.find(r => r.id === first.previous.rollout && r !== first);
  return rollout && (first?.previous || !rollout.ending) ? {...rollout, previous: first.previous} : null;
}

// lastUndone returns a success that was withdrawn after a rollout had ended or been withdrawn, or else that rollout.
export function lastUndone(rollout, history) {
  const at = r => +(r.withdrawal?.committed ?? r.ending.ended).fleetMs;
  return rollout.ending ? history.filter(r => r.withdrawal).reduce((last, r) => at(r) > at(last) ? r : last, rollout) : rollout;
}

// changesNothing says that a rollout was of the release that its hosts ran already.
export const changesNothing = r => Boolean(repeats(r));

export const inLastWave = r => r.waves.length === r.policy.wavesPercent.length;
export const inEarlyBake = r => Boolean(r.waves.at(-1)?.reached) && !inLastWave(r);
