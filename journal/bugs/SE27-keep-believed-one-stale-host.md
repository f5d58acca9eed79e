# SE27: `keep` believed one stale host

**Found by** a tester (a model), in "settings".

**How it showed.** The only host that answered had missed a rollback, and `keep` sent the others to the barred build.

**Cause.** Any one answer counted as the last goal.

**Fix.** A plain `keep` needs a goal from every relay, or else an answer from every host that it asks and that is not excluded. A majority of the hosts would not do, since any one may be the one that heard of the rollback. The command asks 16 hosts at most, so in a larger fleet this is a sample. A caller of the API must gather the evidence itself.

**Cost.** With a relay and a host both away, `keep` is refused until one is back or the host is excluded.

**Test.** `TestKeepDoesNotTakeSilenceForEvidence`.

## The forms that remained

If some relay has no goal, the command now asks every host, 500 at a time. One in 200 may be silent, as in a success. This has not been timed in a large fleet. A caller of the API still chooses its own evidence.

## The API

The leader now refuses a plain keep if a connected relay reports a newer goal than the order brings, whoever calls. A goal that only hosts have is still the caller's to find, since no controller hears from hosts. The test is `rollout.TestAPlainKeepMustBringTheNewestGoalThatARelayHas`.
