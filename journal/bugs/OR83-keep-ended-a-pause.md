# OR83: `keep` sent a paused rollout to every host

**Found by** a tester (a model), in "gate-fixes".

**How it showed.** It had been paused in its first wave, after the backup.

**Cause.** Since the fix of SE41 the rollout went on, and no goal shows a pause.

**Fix.** After a backup, `keep` pauses a rollout that has reached only some of its hosts, and says so.

**Cost.** Somebody must resume it.

**Test.** `state.TestKeepLeavesAnEarlyWaveAndItsTurnsAsTheyAre`

## The forms that remained

Goals now show a pause: see GE10.
