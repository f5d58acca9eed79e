# SE21: `keep` ended a rollout that had succeeded as rolled back

**Found by** a tester (a model), in "settings".

**How it showed.** The backup was from the middle of a rollout. After `keep`, `watch` exited with 3, and a second webhook said so.

**Cause.** The rollout was ended before the hosts' goal was read. A restore after its deadline ended it even before `keep`.

**Fix.** Such a rollout waits for `keep`, which gives it the ending that the goal shows, also with `--recorded` or `--build`. A success that the goal no longer names, since it has been withdrawn or many have followed, still ends as rolled back, with the reason that its fate is lost.

**Cost.** A rollout can pass its deadline while `keep` is awaited: a record that is running is the same after a lost success and after a lost rollback.

**Test.** `TestARolloutThatSucceededAfterTheBackupKeepsItsEnding` and `TestARolloutThatWasAbortedAfterTheBackupDoesNotGoOn`.

## The forms that remained

The goal now lists the successes among the last 128 rollouts, so one that has been withdrawn or followed by many keeps its ending. Test: `TestASuccessThatWasWithdrawnAfterTheBackupKeepsItsEnding`.
