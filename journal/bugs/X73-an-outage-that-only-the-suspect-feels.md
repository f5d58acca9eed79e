# X73. An outage that only the suspect feels gets a sound commit reverted

Open. No fix is possible for the first three cases.

## How it showed

By reading: GUARANTEES.md listed the first three of these cases under P9 as if they were limits, although no sound commit is to be blamed because of an outage.

- The commit is the first to use something that is down.
- It notices an outage sooner than its parent does, which passes its bake first.
- A dependency or a mirror fails in step with the trial, each time for the suspect alone.
- Its parent has a [head start](X39-a-culprit-fails-before-its-parent-is-ready.md), and in both rounds an outage that harms only new starts begins within it. No fix has been tried for this case.
  It could be avoided by giving no head start, but some culprits would then never be convicted.

In a wave, an outage that the stable build feels only later bars the build in the same way.

## What is left

Fleetwave knows an outage only by a sound build that fails too. Take two histories, in which the parent passes and the commit fails in every round.

1. The commit calls a database that is down for an hour. It must be kept.
2. The commit calls a database by a wrong name. It must be reverted.

The hosts report the same in both until that hour is over, and an outage can outlast any wait. So no rule can be right in both, and nothing was built. Further rounds would make only
the third case rarer, and would delay every revert, which is [late already](N5-a-round-that-was-not-side-by-side.md#late-culprits).

`knownbugs/run X73` shows each of the four cases. With `on_culprit: wait` or `propose`, a person decides.

## Read by somebody else

The argument holds, for a rule that must revert a true culprit in bounded time. It is made for the first case. In the second the parent does fail in the end, so a longer `bake` catches more of them,
but no wait catches all. A bar in a wave cannot be taken back when the stable build fails later, since P5 lets only an admin lift it.
