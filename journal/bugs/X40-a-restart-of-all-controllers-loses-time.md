# X40. After a restart of every controller, the time until one leads is not counted

Open.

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

None has been tried. A controller could add the time since its start to an entry that it already had then. But the clock must never run ahead, so that needs care.

## Tests

`knownbugs/run X40` shows the lost time in the controller's clock. It does not stage the late ending.
