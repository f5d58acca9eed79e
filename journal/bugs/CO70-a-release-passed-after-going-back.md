# CO70: a release that an operator had gone back from reached every stage

**Found by** a tester (a model), in "core-3".

**How it showed.** Its soak ended although the first stage had left it.

**Cause.** Older releases were taken to soak as a part of the newest, whatever that was.

**Fix.** A release stays at its gate once a later success has returned to an earlier build, or to an earlier value of a setting that it brings. An approval that names it overrules that.

**Cost.** Its other changes wait for the later release. A setting that is replaced by a third value does not count as going back.

**Test.** `state.TestAReleaseThatTheFirstStageWentBackFromStaysAtItsGate`
