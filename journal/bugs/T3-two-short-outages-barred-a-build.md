# T3: A short outage in each of two rollouts barred a sound build

**Found by** a model, and long listed as a limit.

**How it showed.** Each outage ended the new program on two hosts, and was over when the stable build was started there. The second rollout barred the build.

**Cause.** A failure under traffic was believed the second time, although no control had shared the traffic.

**Fix.** Such a build is left to a person, and is not barred. See [a bar needs a control](../undecided.md).

**Cost.** A bad build that shows only in this way is no longer barred, and its commit is not named.

**Test.** `rollout.TestAnOutageInEachOfTwoRolloutsBarsNothing`.
