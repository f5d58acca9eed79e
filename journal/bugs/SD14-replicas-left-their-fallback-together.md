# SD14. Replicas left their fallback in the same instant

**Found by** a tester (a model), on real processes.

**How it showed.** Three of four stopped within 0.2 s, under `per: {shard: 1}`. It had been listed as a limit, U12.

**Cause.** Each host tried the stable build again by itself, a minute after the same outage.

**Fix.** Such a host asks for a turn when its pause is over, and counts as steady until it has one. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** Two goals for each turn.

**Test.** `TestReplicasLeaveTheirFallbackInTurn` in internal/lab/explore.
