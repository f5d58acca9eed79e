# T4 and T8. A trial on hosts compared a new build with an old one

Closed since: builds from your own CI are no longer reverted. At the time it was partly fixed: with builds from your own CI, nobody can be asked to build the parent again, so a spoilt build still gets its sound commit reverted. `knownbugs/run T4` shows that.

## How it showed

T4: for 40 s a mirror served a package that kept every new build from starting. A sound commit was reverted, its revert was named, no incident was
shown, and nothing shipped after the mirror had been mended.

T8: of three culprits in a row only the first was reverted, because the guard against T4 waited for a pass that could not come.

## Cause

The parent ran the build that it already had. That differs from the suspect's in everything that has changed since: the mirror, the builder and the build command.

## Fix

As soon as a commit is a suspect on hosts, one builder makes it and its parent again, and publishes both (`state/trials.go`). Only a trial of that pair convicts.
If the suspect comes out with other bytes, those are tried by themselves first, and may simply pass. The control is the commit directly before, even if `source.paths` ignores it.

The two fetch from a mirror at slightly different moments, and it may heal in between. So once the suspect's half of the pair has failed, it is built once more, by itself,
and only that build can be convicted. A sound commit now needs a mirror that is broken, heals for its parent, and breaks again. Building the parent first, and the suspect only after it,
would have been simpler, but a mirror that goes up and down would then do just that in one pair of four.

The trial does not wait for the pair. Beside the parent's old build it can still clear the suspect or show an outage, and if the pair has the same bytes it simply goes on.
If only a builder's result is missing at its end, its last round lasts for up to one more bake.
If the new control fails, the old build is tried again. If that fails too there is an outage. If it does well, there is an incident of spoilt builds, in which the pair is
made again and again, on another builder if there is one. The first new build that does well ends it, and all that failed meanwhile is built again.

If the parent can no longer be built, the suspect is named as the likely culprit, and is not reverted. The parent now always serves a whole bake in the second round.

This replaces `onlyOldBuildsPass`, `NewRecipe`, `RecipeChangedMs` and `leastLife`. With builds from CI nobody can be asked for a pair, and LIMITS.md says so.

## Cost

By reasoning: three more builds for each suspect on hosts. A conviction comes up to two bakes later, and two builds, two runs and one more trial later if builds are slow or not reproducible.
[T5](T5-reverted-after-its-fix.md#cost) has the figures of the lab for both fixes together.
The messages between builders and controllers, `BuildResult` and `Incident` have new fields. A builder of version 0.1.0 publishes no control, so with only such builders a
commit that fails on hosts is named, and not reverted.

## Tests

`TestAMirrorThatSpoilsBuildsIsAnIncidentAfterWhichTheyAreMadeAgain`, `TestAnIncidentOfSpoiltBuildsEndsWhenABuildHasBytesThatHavePassed`, `TestBuildsThatAreNeverTheSameTwiceHideNeitherACulpritNorAnOutage`,
`TestTheControlOfATrialOnHostsIsTheBranchAsItWasJustBefore`, `TestASuspectWhoseParentCannotBeBuiltAgainIsOnlyNamed` and `TestTheControlOfATrialOnHostsIsPublishedToo`.

`TestASecondCulpritInARowIsRevertedOnlyOnceANewerBuildHasPassed` asserted T8. `TestASecondCulpritInARowIsRevertedOnlyOnceItHasLostToANewBuild` replaces it, and also demands that
an old build gets nobody named or barred. The tests' `trial` and rig now play a builder that makes the pair, and so does `TestABuildCommandThatMakesCrashingProgramsRevertsNobody`.

## Attacked

The changed tests, `trial`, the rig and the lab's builders were read, and are as strict.

A mirror that heals in the middle of a pair broke the first fix, which had no third build (`TestAMirrorThatHealsBetweenTheTwoBuildsOfAPairGetsNobodyBlamed`).
`Reproduce` and `TestASecondCulpritInARowIsRevertedOnlyOnceItHasLostToANewBuild` now play that build too.

The third build was attacked by reading only, and held: a build that fails, a control that is lost, a force push during the wait, and an old builder. A builder whose clock runs fast can make that build seem to have
begun before the pair ended. The pair is then made again. The changed `Reproduce` and test assert what they did.

## What is left

With builds from CI, these two histories cannot be told apart. In each the parent's published build passes, the next commit's fails in every trial, and CI publishes nothing more.

1. The commit is bad. D39 wants it reverted.
2. The commit is sound, and a mirror spoilt its build, which has the same bytes as in the first history. D38 wants it left alone.

Only a new build of the parent would differ, and Fleetwave cannot ask CI for one. The commit's diff does not say what a program will do. To wait for a later build that passes does not help either:
in the first history every later commit has the fault, until the revert.

One attempt named such a suspect as the likely culprit and did not revert it (`Conclusive` in `controlFor`). That mended the reproduction, but nothing that fails on hosts was reverted any more in those services.
`TestWhateverCIPublishesTheNewestSoundBuildShips` failed for 19 of its 40 seeds, and `TestOfTwoFaultsThatOverlapTheSecondIsOnlyNamed` failed. `builds-from-ci` in `check/trains` demands that revert too. So it was dropped.
A service whose CI is not hermetic can choose the same for itself, by not setting `on_culprit: revert`.

Somebody else read the two histories, and agrees: the bytes, the hosts' reports and what CI publishes are the same in both, and a mirror that stays broken spoils later builds just as an inherited fault does.
The argument holds only while Fleetwave has no way to ask CI for a build. Such a way would tell them apart, and would be a new feature.
