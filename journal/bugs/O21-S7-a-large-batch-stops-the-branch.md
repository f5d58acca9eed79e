# O21 = S7. A batch of commits that was too large stopped a branch for good

## How it showed

After 100 merges of 70 commits each, or one message with 30,000 lines "This reverts commit", no commit was seen again. `status` said "idle".

## Cause

A batch was bounded by its number of commits, and the controllers refuse a command of over 1 MiB. The builder kept every error of theirs to itself.

## Fix

A batch ends at 512 kB, and a commit reports at most the 500 reverts that the controllers would keep. Every failure of a poll, other than that the controllers
did not answer, is reported as trouble with the source. That includes a queue that is full. The report also goes with the request for a revert, because a builder
whose jobs were all busy sent none.

## Cost

`ClaimRevertRequest` has a new field, which a leader of 0.1.0 ignores.

## Tests

`builder.TestABacklogOfLargeCommitsIsReportedInParts` and `builder.TestABuilderReportsThatItsCommitsAreRefused`.

## Attacked

With 50,000 commits on top of a culprit, its fix was still refused. The limit now applies only while the queue may ship as it is, so one that waits for a fix can grow beyond it:
`rollout.TestAFullQueueTakesMoreCommitsOnlyIfItCannotShipWithoutThem`.
The check that a revert is whole ran git once for each commit that a message names, which held the backlog of this test up for minutes. It now looks them up together.
A third person found that a full queue still refused a force push, and the commits that a thaw after a rollback waits for, so that the service never shipped again. It takes both now:
`rollout.TestAFullQueueTakesWhatAThawWaitsForAndAForcePush`.
A further reader ran `explore` on 100 new seeds after that mend, with no violation.
Such a queue has no limit at all, since any limit could keep the fix out. LIMITS.md now says so.
`where` still gave no reason for a commit that no service had seen. It now adds the trouble with a source, with `--wait` too: `rollout.TestWhereSaysWhyACommitMayNotHaveBeenSeen`.
Another person read the last mend, and found no fault. Its test fails without it.
