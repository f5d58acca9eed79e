# X200. A commit ships without an edit that a held commit made too

Fixed for merges. For a squash or a rebase no fix is possible. It came with holding commits, and was first written down as a limit. It is a bug, since `where` says that the commit is live.

A tester (a model) showed it in "trains", as K14: X was held, a branch with one of its edits was merged, and hosts got that branch without the edit.

## Cause

A commit's change is its difference from the branch just before it. If two branches make one edit, it is in the change of only the first to be merged.
A tree without that one applies cleanly, and lacks the edit.

## The fix

A builder looks at every merge after the change that has a parent without it, including a merge of main into a topic. It undoes the change before merging that parent, and after.
If the trees differ, that counts as a conflict: the merge waits for the held commit, and is reverted with a culprit and named in the revert. Only a branch that touched a file of the change,
or one since removed or renamed, is tried. If git meets a conflict on the way it cannot tell, and the merge counts as needing the change, perhaps wrongly.

This is the only design that was built, and its cost was not measured. These were weighed:

- Any common file makes the merge wait. One changelog would then hold everybody.
- Keep the shared edit in the tree. It may be the very fault for which the commit is held.
- Look only at the commit's second parent. That misses a topic that was updated from main, and the trees of later commits.

## What cannot be fixed

1. Ann's branch edits `b` and `c`. Bob's commit H makes the same edit of `b`, and lands. Ann's is squashed or rebased onto H.
2. Ann's branch edits only `c`. H lands. Ann's is squashed or rebased onto H.

Both give the same commit, which changes only `c`. It should wait in the first and ship in the second. The release does have all of the commit as it landed. `Depends-On:` keeps it behind H, as the manual says.

## Test

`TestAMergeNeedsACommitWithWhichItSharesAnEdit` in internal/builder.
