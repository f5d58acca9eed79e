# One check for every step, and orders that only an order ends

## The problem

Testers (models) found 26 bugs in which hotfixes, pins, pauses, drains, settings and secrets undid one another. Each order worked alone. Two things were behind most of them:

- Every rollout passed `newRollout`, but that had few of the rules. Bars were checked in `ReleaseOf`, holds in `BuildToShip`, tryouts in `Apply`, hotfixes in `shipOnOrder`, and the freeze in four places. Nothing asked whether live commits stay.
- What an operator had ordered was inferred: a hotfix from a missing commit, its being open from the stable build, and the right to pass a freeze from one number.

## What was chosen

`track.CheckStep` compares the next release with the present one, and `newRollout` calls it for every kind of rollout. A `Step` lists what its order overrules, so the zero value refuses the most.
Canary runs belong to the package `branch`, which cannot call it. They ask the same question about hotfixes, `hotfixLackedBy`, and keep their own checks of bars and freezes.

A hotfix is named on its release. A pause, a pin, a drain and a hold each outlast any order that does not name them.

## Options

**An open hotfix as a stored state, or as a stored exception.** A state that is set at the start and cleared by each ending is the cleaner model. But it needs a migration, and a leader of 0.5.0 would not clear it, so commits
would wait for ever after a change of leader during an upgrade. So a hotfix is open while hosts have its release, and `displaced` records the one case that this misses. An older leader ignores that field, and is no worse than before.

**The right to pass a freeze on the release, or in a list.** Releases go to every host in the goal, and are never changed. So the record keeps a list, which counts only while the old number is set. Whatever cleared that number, in any version, ends all of the rights.

**Canaries and hotfixes.** The first version ran no tree without the hotfix, ever. Reading the judge showed that this deadlocks: a round's trees are the suspect and the commit before it, so a bad commit from before the merge could never be held, and the merge never ship.
The search may therefore run such trees once the branch has the change.

**Whose fault is a rollback about?** If the oldest release that it objects to is a hotfix, the hotfix ends. Otherwise it stays open, even after `rollback --to`, where the operator may have meant both. A needless wait is shown in `status` and ends with one command, and a lost fix is silent.

## What the explorer shows

It has three new properties, and each fails on the code from before: a canary run lacks an unmerged hotfix (1 of 72 seeds), a paused train ends and nothing is frozen (1 of 72), and a colleague's drain ends (3 of 3 days).

It also found two mistakes in the first version of these rules:

- Runs on canaries that lacked a hotfix were cancelled by whichever command came next. Most commands wait for no permits, so a host started a build that the goal no longer gave it. Only the start of a hotfix cancels them now.
- The check for live commits stalled a service with `run.once` after a force push. What a run has done stays done, so such a service is exempt.

## What it costs

A train's departure reads the commits once more, to find a live one that its release lacks. This was not measured.

`CheckStep` is not the only writer of a stage's good releases. A success and a rollback write them too, and a rollback is deliberately no step.
