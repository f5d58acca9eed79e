# A revert is pushed onto a tip that has been tried

## The problem

A revert waited for the first three commits after it became due, and for those that touched or named the culprit. A fix that came fourth was not tried, and the culprit was reverted on top of it ([K12](bugs/K12-reverted-although-fixed.md)).
That needed no busy branch: four commits in one push were enough.

## Options

| | A quiet branch | A busy one |
|---|---|---|
| Wait for three late commits | Wrong after any burst | Reverts |
| Push only onto the tried tip, and otherwise propose | Right | Without a forge it never reverts, and the branch stays broken for everybody who pulls it. |
| Wait for the tip for some minutes | Right if builds are quick | The time is too short for slow builds, and a needless delay for quick ones. |
| Revert, try the culprit on the new tip, and land it again if it passes | Right in the end | Right in the end. But a reverted commit would need a trial of its own, and Fleetwave would push changes that nobody has asked for. Not built. |
| **Wait for the tip for four rounds. Then propose, or without a forge go by the old rule.** | Right | Proposes, or reverts up to four rounds later |

The culprit is held all the while, so no host and no other commit waits for those rounds.

The builder has the last word. It pushes only if nothing within `paths` has changed since the last commit that the controllers know, and with a lease on that tip.

A round cannot wait for the present tip before it begins. Its control must have passed, and on a busy branch the tip never has, so the rounds would fall back to their slow pace. It waits for what was the tip when the last round ended.

## A busy branch need not spend the rounds

The first version always spent the four rounds. The fault scenarios `push-races-a-revert` and `incidents` then failed: the author's fix came before any revert, although both say that the revert must land.
On a branch that is steadily busy those rounds cannot catch up, so they only delay. The branch's last stretch is now looked at first. If each of four tries would have been overtaken, with eight pushes in all, it counts as outrun at once.
A plain rate of pushes would take one burst for a busy branch, and a burst is just the case that the wait is for.

## What is left

On a branch that outruns four rounds, a service without a forge can still have a commit reverted on top of a fix that neither touches nor names it. At the moment of any such revert the newest commit is untried, so no rule can avoid that and still revert.
The forms of K12 in which the fix is among several held commits are as they were.
