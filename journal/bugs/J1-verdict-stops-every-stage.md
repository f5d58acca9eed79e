# J1. A verdict or a rollback in one stage took away the stable release of every stage

## How it showed

A commit with the running build's bytes waited at the last gate, and a setting that followed it failed in the last stage. Every program of
the service was stopped. So it was when a setting had been taken back, and when a stage was rolled back after a revert had passed the first.

## Cause

Two successes of one release were treated as one. The first stage forgot the earlier, the withdrawal took the later, and every other
stage then lost whatever the first no longer listed.

## Fix

A success is known by its sequence. A stage keeps an earlier success for as long as a later stage has it or waits for it. Only a withdrawal, a
bar or a deletion takes a release out of a stage, and retention infers nothing. A withdrawal first works out the `fault`, which never
covers the release that the failing stage returns to, nor an older one. A record of 0.1.0 gets its forgotten successes back when it is read.

## Cost

None. No format changes, though a stage's list may now have one release twice.

## Tests

`state.TestAWithdrawalLeavesEachStageOnItsNewestReleaseWithoutTheFault` (two and three stages, A-B-A-B, and a rollback of the middle
stage), `state.TestARecordThatLacksAnEarlierSuccessGetsItBack` and `state.TestARepeatOfTheStableReleaseIsNotItsFallback`.

## Attacked

Held in random histories, which now also force-push (back to dropped commits too), freeze, approve by build and lose git. The state has no separate refusal of an entry that empties the last
stage: by reading, `fault.covers` cannot reach the release that a stage returns to, and a refused verdict would leave the bad build running.
