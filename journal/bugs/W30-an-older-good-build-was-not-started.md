# W30. A host that could fetch nothing did not start the older good build that it held

Partly fixed: it still starts nothing if its builds are older than the five good ones that a service remembers.

## How it showed

A host reached the leader but no store, missed two rollouts, and then its program crashed. It served nothing for good. Had it been cut off from the leader too, it would have served again in 6 s.

## Cause

A host that gets permits may start only what the goal names, and that was the stable release and one fallback.

## Fix

Each assignment also names the good releases before its fallback (`older_good`), except those with a reverted commit. They have permits like any other, and those run out before a
release leaves the list. A wave's hosts get the list that a success would leave, so that no success waits for them. A host with nothing healthy that has lacked its build for 18 s runs the newest that it holds, on a permit.

## What is left

The leader has forgotten anything older, and a goal lists only the latest withdrawals. So for such a build, a history in which it is still good and one in which it was withdrawn long ago look the same
to the host. P5 forbids the start in the second. A longer memory would move this limit, and not remove it.

## Cost

A goal grows by up to three ids for each assignment. Permits for these releases are never extended, and a relay of version 0.1.0 does not pass the request on. In both cases the host waits as before.

## Tests

`reconcile/testdata/older-good.txt`, `state.TestAGoalNamesTheOlderGoodReleases` and `state.TestAReleaseWithARevertedCommitIsNoFallback`.

Both of the lab's checkers called any such start a violation of P4. `explore` now allows it if the committed goal names the release and the host has nothing healthy. The history checker allows it
if the host had served nobody for 15 s and never started one of the newer builds, and had failed with, or never started, each of the others.

## Attacked

Somebody else ran `explore` on 12 seeds with 200 hosts, of which one could fetch nothing and crashed every 25 s, under the usual faults and orders. It made 83 activations of older builds, among 82 successes, 16 withdrawals and
159 rollbacks, and broke no promise. `explore.TestAHostThatCanFetchNothingRunsAnOlderGoodBuild` keeps the plain case.

Both excuses were too wide. `explore` did not ask that the host lack a newer build, and the history checker allowed a build of any age, though a goal names only five. Both now do.

"What is left" does not show that no fix is possible, but only that the host cannot decide alone. A service remembers every bar, so a leader that also remembered every success could commit a goal which names an older build for that host. That was not tried.
Another read the change to both checkers. It only adds conditions to an excuse, and the history checker's test fails without it.
