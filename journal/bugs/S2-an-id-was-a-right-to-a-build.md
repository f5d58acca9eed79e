# S2. A deployer of one service could download every other service's build on its hosts

Closed since: a limited role always proves that it has a build. At the time it was partly fixed: see "What is left".

## How it showed

A program printed `/proc/*/mountinfo`, which has the ids of the builds on its host. Its deployer registered one for their own service, and a store handed it over.

## Cause

Anybody could register any id for their service, and a store took the registration for ownership.

## Fix

A role that is limited to some services must prove that it has a build, by the state of SHA-256 just before the manifest's hash is finished.
That takes 108 bytes, and cannot be worked out from the id. So two teams can still ship the same bytes. Without a proof, as from version 0.1.0's command, the
leader refuses an id that a store holds or that the records of any service name, unless the caller may deploy such a service.

A store also ignores a base that the caller may not read, in an upload and in a download. Whether a delta against it decodes would give it away byte by byte.

## Cost

One new field in `RegisterBuildRequest`, which only limited roles send. Controllers of 0.1.0 refuse it, so upgrade them before such a role's command.
The command of 0.1.0, with a limited role, cannot ship the very bytes that another team has shipped.

## Tests

`controller.TestALimitedRoleMustHaveAnotherServicesBuildToRegisterIt` and `store.TestOnlyThoseWhoMayReadABuildMayUseItAsABase`.

## Attacked

A leader that had heard from no store, as just after a restore, accepted any forgotten id without a proof, and so did one whose stores were still hashing after a restart. It now refuses in both cases
(`controller.TestALimitedRoleNeedsAProofWhileNoStoreCanSayWhoseABuildIs`, `rollout.TestABuildThatAStoreIsCheckingIsNeitherReadyNorLost`). By reading, an id that only hosts still have is accepted without a proof. X-guess has a related leak.

## An id that nobody holds

An id that no store or record had any more was accepted without a proof, and the registration stayed. When the owner shipped the same bytes again, they were the thief's too.
To refuse every id without a proof would stop the command of 0.1.0 from shipping under a limited role.

Such a registration is now *unproven* until a store has the build. If somebody else registers the id for another service before that, with a proof or with a role that needs none,
it becomes *disputed* (`state/builds.go`). A disputed build is left out of its service's part of the stores' catalogue, so no store hands it over or uses it as a base. It never becomes ready, so that service cannot run it.
Only a proof, or an unlimited role, ends the dispute. A rollout that never opened a wave no longer counts as having had the build, since anybody can order one.

That costs three new fields. If the command of 0.1.0, under a limited role, is uploading the very bytes that another team then registers, its rollout waits in vain, and says why. Had it come second, it would have been refused.

The tests are `state.TestAnUnprovenRegistrationDoesNotGetWhatAnotherServiceUploads` and `controller.TestAnIdThatWasRegisteredWithoutAProofNeedsOneOnceAnotherServiceShipsIt`.

Somebody else attacked this, and it stays. Both tests fail without `noteDisputes`, and the first also if the catalogue keeps a disputed build. The rest was only read:

- A thief cannot take a build from its owner. Only a proof, an unlimited role or a service that owns the build starts a dispute, and a thief who comes second is refused.
- Two teams with current commands send proofs, and are never marked. Nor is a build that a store has had, which every running or stable one is.
- The leader puts the mark in the log entry, and the rest follows from the state, so controllers agree. Those of 0.1.0 stop at any entry of a newer leader already. Stores get only a shorter catalogue.
- It found one more cost. Suppose that a service's old build is no longer kept, and ran only on canaries. A limited role with the command of 0.1.0 cannot register it again while a store or another service has it.
- It found the store that is cut off, below.

## A restore forgot the dispute

A backup that was made between the two registrations has only the thief's. After a restore from it the stores reported the build, and that looked like the thief's own upload.

A term that may have lost entries now marks each unproven build as *questioned*, which withholds it as a dispute does. The stores then find it missing from the catalogue, and offer it back for the services that last listed it,
as they do with any build that a restore has forgotten. That ends the question for an honest upload, and leaves the thief's registration as it is. To register it again also ends it, but that is checked like a new registration.

That costs two new fields. Suppose that a limited role is uploading with the command of 0.1.0 while entries are lost. If no store offers the build back, as none of 0.1.0 does, its rollout waits in vain, and says why.

The test is `rollout.TestAfterARestoreAnUnprovenBuildBelongsToTheServiceThatTheStoresKeptItFor`. Both cases were also played once on real processes, with a backup and a restore. The thief's build stayed
questioned, and a second registration was refused. The honest one became ready by itself. With the mark turned off, the thief's became ready.

## What is left

A registration that controllers of 0.1.0 took is not marked at all, and `knownbugs/run S2` now shows that. By reading, a leader also accepts an id without a proof as soon as one store has
reported, although after a restore only another store may know the build.

By reading, a store learns of a dispute only from its next catalogue, which the leader sends at once, and takes an upload on its signature alone. One that is cut off from the leader meanwhile hands the build to the thief
until it is in touch again. There is no reproduction of that. Stores that knew for which service a build was uploaded could close this too.

## Attacked after the restore's fix

Somebody else looked for an honest build that is withheld or lost, and the fix stays. Its test fails without the mark, and without the taking back. The rest was only read:

- Only a build that a limited role sent with the command of 0.1.0, and that no store had yet, is questioned. A store of this version that has once seen it listed keeps it for 30 days and offers it back, also after a restart, or if the upload ends later.
- Nobody offers it if no store had seen it listed, or if the catalogue still lists the same bytes for another service. Its rollout then waits and says why, and a current command ends that.
- Stores of 0.1.0 delete a questioned build after their grace, even if it became ready after the backup. They do so with every build that is newer than the backup (A2), so upgrade them before a restore.
- No test shows that a real leader sets `questions_builds`. That was only played by hand.
- The new reproduction writes its entries by the present rules, where they are the same as those of two teams with proofs. It shows the gap, but a fix must be tested with entries of 0.1.0.
