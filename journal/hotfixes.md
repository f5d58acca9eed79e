# Hotfixes

To fix a service whose branch could not ship, an operator had to build the fix by hand, ship it in a freeze, and later promise `thaw` that it had been
merged. Nothing checked that promise, and a fix that was merged and then held or reverted was overwritten by the next train.

## What keeps the train off it

| Option | Against |
|---|---|
| A freeze that ends by itself once the fix is merged | After that nothing keeps a tree without the fix from shipping. A freeze also stops reverts, which a broken branch needs. |
| A floor at the merge | It says which commits are new enough, and not which a tree must have. |
| **Builders name the commits that bring the change, and a tree must have them** | A fix that the branch makes in another way is not recognised, and takes `--end`. |

The test is one more condition of `MayPrefetch`, through which every choice of the train goes. Whether a hotfix is active is derived from the build that the
first stage has. So its own rollback ends it, and a rollback to it brings it back, with no rule for either.

Its rollout is an ordinary one, which the leader starts as if the operator had shipped the build. It is no second track: a hotfix is for all hosts.

## Other choices

- **It must be on top of what hosts run, and bring nothing else of the branch.** A fix made on the branch's tip would take along the very commits that a freeze or a hold
  keeps out. Builders could apply the ref's change to the live commit themselves, but hosts would then run a tree that its author has never seen.
- **The order ends the train's rollout at once.** If that succeeded during the build, the hotfix would take its commits away again.
- **Only an admin may order one.** Builders run the ref's code as the service's build user, with its caches. That is the power of a service file, which deployers lack.
  With it, the build can be as warm as a commit's. Refs of pull requests are refused, since on a public forge anybody can make one.
- **Builders learn of it from the list of services,** and claim it with `ExtendClaim`. A builder of an earlier version never sees the job.

## What the first storms found

The second seed of `explore --with hotfixes` had a host start a build that the order had just taken from it. The dry run that shows what a command revokes ran
on a state of version 0, where the order was refused, so the leader waited for no permits. Every order that needs a newer version had that fault.
