# X74. A bad build passes a comparison with the barred build before it

Partly fixed: see "What is left". The first attempt was worse than the bug. By reading, version 0.1.0 has it too.

## How it showed

In the leader's test rig, during the attack on [X71](X71-an-outage-fails-a-comparison.md). A build was barred by a comparison in its last wave. The next commit had the same fault, was rolled out at once, and succeeded.

## Cause

A last wave is compared with how its hosts did when the rollout began. A query that selects by hosts, and not by build, then still shows the barred build.

## What was tried

`beforeStalls` was made to look back past verdicts too. That barred the second build. But a lasting outage is then never in the past while commits keep coming.
With a commit every minute, nothing shipped in 20 minutes and 13 sound builds were barred, against one without the change. So it was undone.

## Fix

The same look back, with what it lacked (`rollout/baseline.go`). A last wave is compared with the time before any rollouts that have just gone badly: stalls without a control, verdicts, and an operator's aborts and rollbacks.
A failure against such an old baseline bars nothing. The stage then takes no commit until the stable build has run alone for as long as the comparisons look back, so the next rollout has a fresh baseline.
There a bad build is barred, and a sound one passes in a lasting outage. A fix that passes against the old baseline does not wait.

The pause is five minutes, or a bake, or the longest range of up to 15 minutes in a query.

## Cost

- After a second stall in a row, or a stall just after a bar, new commits wait for the pause too, even the fix, and even if the traffic caused the stall. Only services with comparisons pause. Settings and `ship` do not wait.
- The second bad build runs in two rollouts before it is barred. A build from `ship` is barred by a last wave only if its shipper leaves the pause.
- By reasoning: a query whose range is longer than a bake sees the bad build on the new side too, so the fix may stall once and wait for the pause.

Only the leader's decisions have changed, and no format.

## Tests

`rollout.TestABuildIsNotComparedWithTheTimeOfABarredOne`, `TestABuildIsNotComparedWithTheTimeOfAnAbortedOne`, `TestThePauseIsAsLongAsTheQueryLooksBack` and `TestALaterStagePausesForABaselineToo` fail without the fix.
So does `TestABusyBranchGoesOnShippingInALastingOutage`, the case that undid the first attempt: it now ships within nine minutes, and bars nothing.

## Attacked

240 random runs in the leader's rig each had one outage or one fault, commits at random, and changes of leader. No sound build was barred, and no bad one succeeded.

**But the pause could starve the fix.** Older commits and the newest take turns. So the search for the culprit had every fresh baseline, and the fix always followed a bad build, whose mark failed it.
In ten runs it had not shipped after an hour. Now the newest commit goes first after a pause, and `rollout.TestAFixDoesNotAlwaysFollowTheBadCommitsBeforeIt` fails without that.
Then 240 new runs passed, with every fix live within eight minutes. In one of the first runs nothing was barred in 20 minutes, because the leader changed in each of three rollouts after a pause. Looking at the marks in an early wave led to [X100](X100-a-fix-inherits-its-hosts-figures.md).

**A second attack,** by somebody who had not written the fix, found two more bugs. A last wave that ended without a judgement left its mark unnoticed ([X145](X145-an-unjudged-last-wave-was-the-baseline.md)),
and retries of settings could prolong the pause for ever ([X146](X146-settings-prolonged-the-pause.md)). Each of the tests above fails on the code before its fix.
On real processes the pause lasted through a failover and a restart of every controller, `status` and the commit's own status gave its reason, and the newest commit was live 322 s after it began.
The pause follows from the rollouts' records alone, and the replicated state's code has not changed. A restore from a backup was not tried.

## What is left

A command or a recording rule does not say how far it looks back, and a pause for a range of over 15 minutes would break P9. If such a comparison looks back further than the pause,
the fresh baseline still has the bad build in it, which can then pass. And in an early wave, one that looks back beyond the bake can still bar a fix, as in X100. To keep the old baseline for ever is the first attempt again. `knownbugs/run X74` shows both. A query that selects by `$build` avoids them.
