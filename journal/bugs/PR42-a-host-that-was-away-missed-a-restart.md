# PR42: a host that was away during a restart kept its old program

**Found by** a tester (a model).

**How it showed.** Its agent was down, so it was excluded. When it returned it served the old certificate for good, and was shown as healthy.

**Cause.** A restart exists only while its rollout runs. Afterwards the goal names the stable release, which the old program already is.

**Fix.** The record keeps the hosts that a restart has succeeded without. Once some of them are healthy again, and the service has nothing else to roll out, they get one more rollout of that restart.

To keep the restart in the goal was the other option. It would need new agents, and turns outside a rollout. A rollout has permits, turns and proofs already.

**Cost.** Commits wait for that rollout, whose deadline is therefore short. Each host gets one such try. One that has rebooted meanwhile is restarted needlessly.

**Test.** `rollout.TestAHostThatWasAwayCatchesUpOnARestart`
