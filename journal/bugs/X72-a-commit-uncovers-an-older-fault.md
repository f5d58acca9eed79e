# X72. A commit that uncovers an older fault is blamed for it

Open. No fix is possible.

## How it showed

In [two seeds of the lab](../lab-incidents.md#the-two-wrong-reverts), a tree had two faults, and one hid the other. The commit that mended the first failed by the second, and was reverted.
A trial has since waited for the parent to pass a whole bake, which mends those two. It does not help if the parent's own fault shows only later, or only now and then.

The tree at such a commit does not run, so it is not sound in the words of P9. But it brought in no fault, and P9 says that a commit on top of a fault ships with the fix.

## What is left

Take two histories, in which the parent passes its bake and both rounds, and the commit crashes in both.

1. The commit brought the crash in. It must be named, and reverted.
2. The crash was in the parent, hidden by a fault that has yet to show. The commit must be kept.

Every build, start and health check gives the same result in both. Only the meaning of the code differs, so no rule can be right in both, and nothing was built. To wait longer for the parent
only moves the line, and a longer `bake` does that already. It is the same if one commit hides a fault and a later one brings it out again.

`knownbugs/run X72` shows it. With `on_culprit: wait` or `propose`, a person decides.

## Read by somebody else

The argument holds for a rule that must revert a true culprit in bounded time. Never to revert avoids the wrong answer, and is what `wait` and `propose` do. Such a revert does meet P9's condition of two more failures beside a parent that passes.
