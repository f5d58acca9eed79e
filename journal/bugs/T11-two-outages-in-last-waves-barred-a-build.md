# T11: Two outages in last waves barred a sound build

**Found by** a model, and long listed as a limit.

**How it showed.** The traffic failed during the last wave of two rollouts of the same commits.

**Cause.** The stable build's good traffic in between was taken for a control.

**Fix.** Such a build is left to a person, and is not barred. See [a bar needs a control](../undecided.md).

**Cost.** A bad build that shows only in this way is no longer barred, and its commit is not named.

**Test.** `rollout.TestAnOutageInEachOfTwoLastWavesBarsNothing`.
