# W30. A host that could fetch nothing did not start the older good build that it held

Partly fixed: it still starts nothing if its builds are older than the service's history.

## How it showed

A host reached the leader but no store, missed two rollouts, and then its program crashed. It served nothing for good. Had it been cut off from the leader too, it would have served again in 6 s.

## Cause

A host that gets permits may start only what the goal names, and that was the stable release and one fallback.

## Fix

Each assignment also names the good releases before its fallback (`older_good`), except those with a reverted commit. They have permits like any other, and those run out before a
release leaves the list. A wave's hosts get the list that a success would leave, so that no success waits for them. A host with nothing healthy that has lacked its build for 18 s runs the newest that it holds, on a permit.

That covers five releases. For older ones, each stage notes which of its successes have been neither withdrawn nor barred since. A lifted bar does not bring one back. A host that has waited those 18 s, and whose
last good release the goal does not name, reports it (`KIND_LEFT_BEHIND`). If that success still stands in the host's stage, and has no reverted commit, the leader commits a goal that names it too
(`state/oldreleases.go`). It is then an older good release like the others. The report is only a hint, so a liar can have nothing named that is not good.

A stage names eight such releases at most. A ninth replaces the first, 10 s after the last naming at the earliest, so that hosts take turns. A program that serves is not stopped by that.
In ten minutes a leader takes each host's word for two releases at most.

## What is left

The leader must still have the release's rollout and its commit. It keeps 2,000 of each, and as few as 50 and 100 in a fleet that is over its budget (C11). For anything older, a history in which the build is still good and one in which
it was withdrawn long ago look the same. P5 forbids the start in the second. A longer memory would move this limit again, and not remove it.

Successes from before this fix are not noted, so that old entries replay as they did. And a host asks only for its last good release: if that one has a reverted commit, it does not go on to the one before.

The reproduction used to give a host a goal that did not name its build, which no change to the leader could have mended. That case is now `explore.TestAHostThatHasMissedManySuccessesRunsItsOldBuild`, and the
reproduction asks for a release that is 2,001 rollouts old.

## Cost

A goal grows by up to three ids for each assignment. Permits for these releases are never extended, and a relay of version 0.1.0 does not pass the request on. In both cases the host waits as before.

For the still older ones: up to eight more ids, and for each stage up to 6 kB of state and eight releases. There is a new command, a new fact and four new fields. Each naming sends the service's hosts a new goal, and takes a second or two
beyond the 18 s. A controller from before this fix stops at the first success that is noted, and says that it must be upgraded.

## Tests

`reconcile/testdata/older-good.txt`, `state.TestAGoalNamesTheOlderGoodReleases` and `state.TestAReleaseWithARevertedCommitIsNoFallback`. For the still older ones, `state/oldreleases_test.go`.

Both of the lab's checkers called any such start a violation of P4. `explore` now allows it if the committed goal names the release and the host has nothing healthy. The history checker allows it
if the host had served nobody for 15 s and never started one of the newer builds, and had failed with, or never started, each of the others.

## Attacked

Somebody else ran `explore` on 12 seeds with 200 hosts, of which one could fetch nothing and crashed every 25 s, under the usual faults and orders. It made 83 activations of older builds, among 82 successes, 16 withdrawals and
159 rollbacks, and broke no promise. `explore.TestAHostThatCanFetchNothingRunsAnOlderGoodBuild` keeps the plain case.

Both excuses were too wide. `explore` did not ask that the host lack a newer build, and the history checker allowed a build of any age, though a goal names only five. Both now do.

"What is left" does not show that no fix is possible, but only that the host cannot decide alone. A service remembers every bar, so a leader that also remembered every success could commit a goal which names an older build for that host. That has been done since.
Another read the change to both checkers. It only adds conditions to an excuse, and the history checker's test fails without it.

A third attacked the naming of still older releases. By reading, no withdrawn, barred or reverted release can be named, nor one that succeeded only in an earlier stage. Naming gives no host a secret: one that has
kept an old release's secrets starts it with those. Old entries note no success, and so replay as they did. The tests fail without the noting, and without the dropping. Three things broke, and are mended:

- One host that asked for more than eight releases had the goal replaced for ever, and kept another host's older release out of it. A leader now hears each host for two releases in ten minutes.
  A stolen relay can still do this in its hosts' names, with one goal in 10 s. It could already keep every rollout from succeeding.
- The leader counted the 10 s by the time of the log's last entry, which in a quiet fleet is up to a minute old. So the ninth host waited that long. It now goes by its own time.
- The history checker called a start beyond five releases a violation of P4. No scenario has one, but chaos could: a canary is out of the count, and so can miss any number of successes. It is now allowed if the host has run that build before.

The tests are in `rollout/leftbehind_test.go`, and `check.TestAHostThatFetchesNothingGoesBackOnlyToABuildThatAGoalNames`.
The replaced reproduction was read: the old case is still tested, now with a leader. The three transcripts only gain the new fact, and start nothing that they did not.

A fourth read these mends, and found nothing. An entry is still judged by the log's time, which it first advances to the leader's, so old entries replay as they did.
