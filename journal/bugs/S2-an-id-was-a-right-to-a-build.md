# S2. A deployer of one service could download every other service's build on its hosts

Partly fixed: see "What is left".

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

## What is left

An id that only hosts hold gives nothing at once, since only stores hand builds to deployers. But the registration stays, so if the owner ships the same bytes again, the thief may read them. That breaks D72.
`knownbugs/run S2` shows the registration, and the download was only read (`mayRead`). To refuse every id without a proof would stop the command of 0.1.0 from shipping under a limited role. No fix of this has been tried.
