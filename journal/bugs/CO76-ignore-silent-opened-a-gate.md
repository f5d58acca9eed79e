# CO76: Under `ignore_silent`, a build that silenced hosts passed a gate

**Found by** a tester (a model).

**How it showed.** Half of the first stage died in the soak, was taken out of the count, and the gate opened.

**Cause.** Only a running rollout kept such hosts in the count.

**Fix.** A soak does not end for a release if too many hosts have been ignored since it succeeded. A newer release passes, since they were gone before it came.

To keep them in the count instead would undo the rule: with a train something always soaks, so any lost machine would block every rollout.
Still open: a host that dies in a rollout which then times out is ignored in that build's next try.

**Cost.** A release in whose soak a host of a small stage dies waits for an exclusion, or for the next release.

**Test.** `TestIgnoringAHostThatFellSilentInASoakOpensNoGate`.

## Later

The retry is fixed too. The state keeps the hosts of a rollout that stopped before its last wave, and the train does not take that build again while too many of those are ignored. The cost: a sound commit whose first host dies by chance waits for the next commit, an exclusion or that host. A newer commit still goes without the host, as the rule asks. Test: `TestABuildIsNotTriedAgainWithoutTheHostThatFellSilentOnIt`.
