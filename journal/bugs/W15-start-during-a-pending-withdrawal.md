# W15. A connected host could start a build whose withdrawal was pending

Fixed, but a host that holds no other good build can now be down for longer than P8 allows. `knownbugs/run W15` shows that.

## How it showed

The documents admitted it. Leaders that failed one after another could hold permits back for a withdrawal for over 18 s. A host with nothing healthy then
counted as cut off, and started that very build without a permit, perhaps just after the withdrawal was committed.

## Cause

The leader told hosts that the goal was about to change, but not what the change takes away.

## Fix

A grant lists the activations that a pending change revokes, and every good release that it withdraws. For 6 s after such an answer, a host does not count that release as its last good build. It asks about
its stand-in too. So it starts the good build before it. If it hears nothing more, it is cut off as before.

## Cost

By reasoning: a host that holds no other good build serves nothing for as long as leaders keep saying so, which can exceed the 30 s of P8. `Grant` has a new
field, which an agent of version 0.1.0 ignores.

## Tests

`reconcile/testdata/pending-withdrawal.txt`, and a further condition in `rollout.TestOnlyALeaderThatCanChangeTheGoalTellsHostsToWaitForThat`.

## Attacked

A host in a wave asked only about its candidate, and so started the stable build whose withdrawal was pending. That is mended, with a case in the transcript.
When one order withdrew several releases of a stage, such a host started the second of them, which it cannot ask about. The leader now names them all
(`rollout.TestAHostInAWaveHearsOfEveryReleaseThatIsAboutToBeWithdrawn`, and the transcript).
