# X40. After a restart of every controller, the time until one leads is not counted

Fixed.

## How it showed

In seed 9407 of `chaos --mixed`, on full cores, an ending was shown 1.7 s after it was due (P1). The rollout's deadline was 45 s, of which 5 s are slack.

| Second | What happened |
|---|---|
| 174.1 | All three controllers were killed. |
| 189.9 | All were back and vouched for. |
| 191.1 | One had won the election. |
| 196.0 | It began to lead, at entry 2,615. The fleet's clock went on from where it had stood at 174.1. |
| 200.9 | It gave the rollout up, at the right time by that clock. |
| 202.8 | The ending was shown. |

## Cause

A controller that does not lead sets its clock by each entry that it applies (`controller/machine.go`), even by an old one that it applies again after a restart. So if
no controller has stayed up, the clock stands until the new leader has applied its whole log. A majority is up meanwhile, so P1 counts that time, and only the slack can pay for it.

The rollout's stamps show that the clock lost 22.2 s, which is all of the time until the leader began. That the last 4.8 s went on applying the log is inferred: nothing is logged meanwhile, and a snapshot is taken only every 4,096 entries.
We have not measured how much of that was due to the full cores. The default deadline has a minute of slack.

## Fix

A controller notes when its Raft starts, which is when it has been vouched for, and which entries are on its disk then. It sets its clock by such an entry as if it had
applied it at that moment. An entry that arrives later, even in the place of one of those, sets the clock as before.

The clock cannot run ahead by this. The entry was stamped before Raft started, so the controller is no further on than a follower that had stayed up, and the rules of
`consensus/bounds.go` already allow for one of those. No wall clock comes into it, and the time before a controller is vouched for still does not count.

## Cost

None in speed, and no format or protocol has changed. If the majority goes again before it has elected a leader, a controller that stays up counts that time too, as it does after any other loss of a majority.

## What is left

The count begins again if Raft does, and a snapshot counts from when it was restored. Both err on the late side.

## A second case

At first, an entry that was sent after the restart still counted from when it was applied. In seed 10603 of `chaos --mixed`, a wiped controller won an election some six seconds after it had begun to fetch 1,800 entries,
and began to lead about four seconds later. An ending was shown 2.7 s late. That those seconds went on applying the log is again inferred.

Now there is one rule: every entry counts from when it reached the controller (`consensus/arrivals.go`). That is after it was stamped, so the clock still cannot run ahead.
`consensus.TestAFollowerThatIsSlowToApplyCountsFromEachEntrysArrival` fails without it. `Replay` is now `ApplyAsOf`, and the two older tests in `consensus` compare the times that it is given.

## Tests

`controller.TestTheFleetsClockRunsWhileALogIsReplayed` replaces the reproduction, which called `Apply` and so could not say that its entries were old.
`consensus.TestAfterARestartOfAllTheLogIsReplayedAsOfTheStartOfRaft` and `TestAnEntryThatReplacesOneFromBeforeARestartIsNotReplayed` check which entries count as old.

`model/deadline.pml` and `explore` have clocks of their own, which do not follow the new rule. With the rule put into `explore` for one run, 300 seeds from 740000 had no violation.

Seed 9407 was run again once, at 63030c47, and passed, with 68 faults and 117 rollouts. (A start before that played no fault, because the binary was not static.)
That says little about the fix: the faults of a seed vary with timing, and this run cut the power of all three controllers at second 27, but did not kill them at second 174, when the log is long.

## Attacked

A second reader found no way to put the clock ahead or to change an ending. This is by reading:

- Only the last entry that was applied sets the clock. It counts as old only if it was on the disk before the boot clock was read, and every write to the log ends that for its index and all above.
  So a truncated log, an old disk, a restore and a second start of Raft all leave the clock at or behind that of the entry's leader, had it run on. That is what `bounds.go` assumes.
- A snapshot, and so a backup, sets the clock as before. A wait to be vouched for does not count. A freeze after Raft has started does, and has really passed.
- A charge for lost entries is the difference from this same clock, so the election is not counted twice.

Four parts of the fix were taken out in turn: `Replay`'s use of the start, noting the start, noting the old entries, and forgetting replaced ones. A test failed each time. The two in `consensus` passed 400 runs each.
The new test is as strict as the reproduction: it asks for all of the time, where that asked for half, and also that the clock goes back. No test joins the two packages; the compiler checks that the machine is a `Replayer`.

### The second case

Another reader found no way to put the clock ahead, again by reading. An entry's time is noted before each write of it, so a failed write errs on the late side. A leader stamps an entry before it writes it.
Each run of Raft has its own list, which is never empty, and the next command that is applied shortens it. Both kinds of charge for lost entries are differences from this clock.

- `TestATermIsOverBeforeItsControllerAppliesALaterOnesEntries` panicked, since it makes a replica by hand, with an empty list. It now notes the start, as `startReplica` does, and asserts what it did before.
- Five faults were planted. The three tests in `fsm_test.go` caught four, but not a `note` that keeps the times of replaced entries, which would put the clock ahead. `TestEachEntryCountsFromItsLastWrite` catches that.
