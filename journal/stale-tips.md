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

## What a review found

The worst of what was left needs no timer. An earlier tip is now **never** believed if it has a commit that a stable release has reverted, or if the builder cannot get the stable commit and so cannot tell.
`status` says so, and a new commit on top, even an empty one, is believed at once. On a real fleet the repository was swapped for 45 s with a copy from before a live revert. Both hosts kept the revert, and the next commit shipped.

The wider rule is one condition less: never believe an earlier tip that lacks *any* live commit. It is the only one under which no replica can take the fleet back. It was not taken, because a real force push would then leave the hosts on code that
somebody has removed, perhaps in a hurry. That was once reported as a bug, and two checks from outside hold Fleetwave to the opposite: `git-history` and `force-push-with-publish`. A lagging replica's harm ends by itself, and that one would not.
It is a choice between promises, and taking it means replacing those checks.

So a replica that every builder reads, and that is over 30 s behind, still takes back commits that are no reverts, fixes among them. And after a real force push back, such a replica shows the dropped commit as a new one.

## The wider rule, taken

To take hosts back on a guess is a wrong answer. The other side of the choice is only a wait, of which people are told. So an earlier tip now never drops a live commit (K8).

The trap is a builder that cannot get the head, because the server has pruned it. It doubts every tip, so not even a new commit would help. Such a tip gets the 30 s if it contains the oldest known commit and is no known tip.
For a history that shares nothing with the known one, a new commit must name the head in its subject, as the command in `status` does.

The same now goes for a tip that has been dropped ([K9](bugs/K9-lagging-replica-brings-a-dropped-commit-back.md)).

`git-history` and `force-push-with-publish` now require that hosts stay and that `status` says why, and then that a new commit, or a rollback, has the old effect.
