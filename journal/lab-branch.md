# The lab's branch: commits that can be reverted

## The problem

The lab's repository used to be one file, which every commit rewrote with a whole recipe. So every commit conflicted with every
other, and no revert could have been clean. `merge_to_healthy_s` also left out every commit whose tree was unsound. Those are
the commits that a bad one delays, so the figure hid what a bad day costs.

## The choice

Each commit adds a file of its own, and the build command folds the files into a recipe (`program.Tree`). A fault is a field of
the culprit's file, and holds until a later file names it as fixed. `conflicts` has the next commits rewrite the culprit's file.
A fix touches no other file, because the scenario format says that other commits conflict with nothing.

Package `branch` has the authors and the figures, for real runs and the simulator alike. A commit has arrived when a success's
tree has its file, in its first place or in the one in which it landed again. The lab reads that from git, and not from Fleetwave.

Three ways of deriving a tree's bytes were considered. Only the last was built, so there are no figures for the others.

| The payload is | Why not, or why |
|---|---|
| That of the newest commit in the tree | A revert would change no byte, which flatters every delta. |
| The first so many edits, as many as the tree has files | A build without a culprit would have the bytes of an earlier build, which the stores already hold. |
| The edits of the files that are there, in order | The same tree gives the same bytes, and a revert of the last commit gives its parent's. |

Its cost is that a build without a culprit replays the edits since that commit. Checkpoints every eight edits keep that short.
It is also harsh in one way: an edit's places depend on the size before it, so a build without a culprit differs from the same
commit with it by every later edit, and not just by one.

## What went wrong

The checker first left canaries out of every rollout's count, and so reported the lab's own first rollout, which has no rule for
canaries and rightly counts them. It now goes by each rollout's policy.
