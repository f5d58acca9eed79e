// What the fields of a rollout mean.

export const succeeded = r => r.ending?.outcome === 'OUTCOME_SUCCEEDED';
// A restart brings no release, so no rollback is about it.
export const isRestart = r => Boolean(r?.release?.restartOf);

export function rolloutState(r) {
  if (!r) return ['idle', 'No build'];
  if (r.withdrawal) return ['bad', 'Withdrawn'];
  if (r.ending && isRestart(r)) return succeeded(r) ? ['good', 'Restarted'] : ['bad', 'Restart stopped'];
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

// undoable is the rollout that a rollback would undo, if any: the running one, or else the success that is in force.
// A running rollout that only repeats that success is undone with it.
const repeats = r => r.release.id && r.release.id === r.previous?.id;
export const undoable = (status, history) => [status.rollout, ...history].find(r => r && !r.withdrawal && !isRestart(r) &&
  (r.ending ? succeeded(r) && !onlyRotates(r) && r.release.build === status.stableBuild : r === status.rollout && !repeats(r)));

// toUndo returns a rollout with the release that undoing it leads back to as its previous one. It is null if the history
// shows none. A release that succeeded twice in a row, as after a revert, is undone as a whole.
export function toUndo(rollout, history) {
  let first = rollout;
  while (first?.ending && repeats(first)) first = history.find(r => r.id === first.previous.rollout && r !== first);
  return rollout && (first?.previous || !rollout.ending) ? {...rollout, previous: first.previous} : null;
}

// reachOfRollback adds to a rollout what else its rollback touches: the later builds that are barred with it, the stages and hosts
// that go back, and the policy under which they do.
export function reachOfRollback(r, status, {history, policy}) {
  const standing = [status.rollout, ...history].filter(other => other && !other.withdrawal && !isRestart(other) && (!other.ending || succeeded(other)));
  const buildsOf = isOne => standing.map(other => other.release).filter(isOne).map(release => release.build);
  const earlier = buildsOf(release => +release.sequence <= +r.release.sequence);
  const laterBuilds = [...new Set(buildsOf(release => +release.sequence > +r.release.sequence))].filter(build => !earlier.includes(build));
  const hasIt = stage => standing.some(other => other.stage === stage.name && +other.release.sequence >= +r.release.sequence);
  const stages = status.stages.filter(hasIt);
  return {
    ...r, laterBuilds, stages: stages.map(stage => stage.name), policy: policy ?? r.policy, canaries: status.canaries?.hosts ?? 0,
    hostCount: stages.length > 1 ? stages.reduce((sum, stage) => sum + stage.hosts, 0) : r.hostCount,
  };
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
