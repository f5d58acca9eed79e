# CO70: a release that an operator had gone back from reached every stage

**Found by** a tester (a model), in "core-3".

**How it showed.** Its soak ended although the first stage had left it.

**Cause.** Older releases were taken to soak as a part of the newest, whatever that was.

**Fix.** A release stays at its gate once a later success has returned to an earlier build, or to an earlier value of a setting that it brings. An approval that names it overrules that.

**Cost.** Its other changes wait for the later release. A setting that is replaced by a third value does not count as going back.

**Test.** `state.TestAReleaseThatTheFirstStageWentBackFromStaysAtItsGate`

## A third value

A release now also stays at its gate if mere settings replace one of its values or secrets in the stage before, and set out before its soak has ended. A value that changes together with a build does not count: it may do so with each build, and then none would ever pass.
The cost: a value that is changed by itself more often than the soak lasts keeps the gate shut, until an approval names a release. The test is `state.TestAValueThatIsCorrectedDuringItsSoakStaysAtItsGate`.

## What the fix broke

A tester (a model) saw by reading that this cost falls on any secret that a job rotates hourly, and on all builds with it. Only the first new value since the stage's stable one is now held up, so a second bad value in a row still passes (`state.TestASecretThatIsRotatedMoreOftenThanTheSoakDoesNotShutTheGate`).

## With a build

That exception also keeps a value that changes with each build from shutting the gate, so a value that is replaced together with the build now counts like any other (`state.TestAValueThatANewBuildReplacesDuringItsSoakStaysAtItsGate`).
Such a service's gate takes the second new release in place of the first.

The second value in a row has no fix. A job that rotates a secret, and an operator who mistypes it twice, give the same orders. Holding each replaced value up would never let the first through.

What this page leaves open went when [secrets got rollouts of their own](../secrets-have-rollouts-of-their-own.md).
