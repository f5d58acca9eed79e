# An earlier tip must last

## The problem

A git server with replicas can show the previous tip for a moment. A builder took that for a force push at once. It was staged by swapping two
copies of a repository for 1.5 s. During a build or a rollout, `where --wait` called all four sound commits failed, and they were live after 32 to
38 s in place of 18. Once the commit was live, the older one rolled out to every host, both times. Had the newest been a revert, the bad code would have returned.

Two histories give the same answer: the replica is behind, or somebody has wound the branch back. Only time tells them apart.

## The rule

A tip that does not contain the controllers' head is *in doubt* if the branch may have been there before: the head contains it, or a force push has
dropped it, or the builder cannot get the head and so cannot tell. It is believed once one builder has seen it for 30 s, and no builder has seen the head meanwhile.
Any other tip has a commit that no earlier state had, so no replica that is behind can show it, and it is believed at once.

- The leader already knew when any builder last saw its head as the tip. So a builder whose regional mirror is an hour behind drops nothing while another reads the true one, and no new state was needed.
- One answer counts for 5 s at most. Otherwise one stale answer, an outage and a second stale answer would be enough.
- A builder with a revert to push waits on such a tip too. It used to report "the culprit is no longer on the branch" after three tries in 2 s, and a refusal stands until a person acts.

## Options

| | Why not |
|---|---|
| Ask two or three times in a row | Replicas lag for seconds, and polls take milliseconds. |
| Never go back without a new commit on top | The safest, but `git reset --hard HEAD~ && git push -f` is how some teams undo a merge, and it worked. |
| Every force push waits | Simpler by ten lines. But a push that replaces a bad commit would let it ship for 30 s more, for no gain. |
| Confirm by a dry push, which reads the primary | Most builders may not push. |
| Decide in the replicated state | It would need a command for each doubt, and the leader cannot ask git anything. |

## Under load

Two builders followed 80 commits while the repository was swapped 97 times, for up to 6 s at a time, with copies up to eight commits behind. One builder was killed and lost its disk four times, and each controller was
paused for 8 s. No commit was dropped, all went live, and none of 18,558 requests failed or got an older version than its host had served before.

## What it costs, and what is left

Winding a branch back takes 30 s longer. So does any force push that is first seen by a builder which never had the old head, on a server that has pruned it:
`force-push-and-prune` has its branch live after 35 s. `fleetwave rollback` is for those in a hurry.

If every builder reads a replica that is over 30 s behind, the fleet still goes back, and comes forward again afterwards. Nothing that git says tells that from a force push.
The 30 s is a judgement: no real forge was measured.

The first guess was that only ancestors of the head matter. After a real force push, a replica that is behind shows the *dropped* commit, which is no ancestor. Hence `dropped` in `GetService`.
