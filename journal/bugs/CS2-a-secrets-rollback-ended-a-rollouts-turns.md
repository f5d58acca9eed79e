# CS2. A secret's rollback ended the turns of a running rollout

**Found by** a tester (a model), on real processes.

**How it showed.** All four replicas of the second stage were down 0.1 s after the order, under `min_healthy: 3`.

**Cause.** A track has one set of turns. The rollback's replaced those of a rollout that went on running, so its waiting hosts got the wave's assignment.

**Fix.** Whatever recalls a release first ends a rollout whose hosts are taking turns, as overtaken.

**Cost.** That rollout must begin again.

**Test.** `TestARollbackOfASecretLeavesNoHostOfARunningRolloutWithoutATurn` in internal/control/state.
