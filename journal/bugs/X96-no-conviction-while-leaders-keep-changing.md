# X96. A culprit is not convicted while the leader changes in every trial

Open. It is mostly the price of [X95](X95-a-new-leader-counted-a-parent-that-was-ready-too-late.md), whose fix was kept because a wrong revert is worse than a late one.

## How it showed

In the rollout package's rig, a culprit crashes a second after it is ready, and the leader changes in every round, after the last crash. Before that fix it was convicted in 44 s. Now it is not within five minutes.
Nor was it within two, if its parent is slow to become ready and the leader changes earlier, since a new leader measures no [head start](X39-a-culprit-fails-before-its-parent-is-ready.md). Once a leader lasts, the culprit is convicted.

Two culprits in a row were also not reverted within four minutes under a new leader every 7 s or 11 s, with or without that fix. That was not traced. With one every 17 s, the revert was due after about 67 s.

## What is left

Nothing has been tried. The hosts could prove the order to any leader: first that the parent has been healthy for some time, and then that the suspect has failed within that time. The leader would have to search for a time that fits both.

`knownbugs/run X96` shows the first case.
