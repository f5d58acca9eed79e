# One state for a commit

## The problem

Four pieces of code said what had become of a commit: `stageOf` in the leader for `where` and forges, `commitState` in the command for `commits` and `status`,
another `commitState` in the dashboard's JavaScript for its table, and `leaveForge` for a service that left its branch. The last three saw only the commit's record, and so guessed.

Testers, which were models, caught them contradicting each other and the hosts:

| Id | One said | The truth |
|---|---|---|
| DB21 | The table and `commits` said "barred". | It was rolling out under its fix. |
| DB24 | The table said "held" for 2 s at each success. | It was live. The page had paired a new rollout with an old list. |
| DB25 | "Held" against "built", and "barred" against "failed". | It had been aborted or rolled back. |
| K50 | `where` said "held". | Nobody held it. It had been rolled back. |
| CN201 | The forge said "Dropped", for good. | It passed its gate after `source` was removed, and went live. |
| CN204 | `commits` said "culprit", for good. | CI's job had timed out while a later build with it was in its bake. |
| GE20 | `where` said "Live on 0 of 3 hosts". | All three served it. Nobody could have known that. |
| ST4 | The train was "waiting for the build to be in stores of 2 regions". | All three stores had it. It waited for a trial. |
| US1 | `status` named the branch's commit as the live one. | Hosts ran one without the held culprit, so the runbook's hotfix shipped the culprit. |

## What was chosen

`Service.StateOf` returns a stage, a typed reason, and the rollout, commit or stage that the reason is about. `rollout/explain.go` words it for the API, and the command and the forge
have their own short words, chosen by the reason or the stage. The page shows the stage as it comes. Its derivation and the command's are deleted.

**Where the function lives.** Three places were considered, and only the last was built.

- In the leader, where `stageOf` was. But a webhook's body is fixed by the command that causes it, inside the replicated state, which cannot call the leader.
  A state that was added at delivery would differ between two tries of one webhook.
- In a package of its own. That would import `state`, and `state` would import it for the same webhooks.
- In `state`, with a small interface for the three things that only the leader knows. Those tell apart only the steps before a rollout, so a webhook loses nothing by lacking them.

**`withdrawn`** is for a commit that had set out and that an operator has taken back, by a rollback, an abort, or an older build. `where --wait` goes on waiting for it, as it did for `held`,
since it ships with the next commit. The newest commit of a rollout that is rolled back *before* it has succeeded stays `failed`, because pipelines rely on exit code 3 there.

**`unknown`** has three reasons. Two were not in the reports, and turned up on asking where else the code stated a guess:

- A restore has lost the commit of the release that hosts run, and a force push has dropped it (GE20). Any commit that was on the branch when a builder first read it again may be its ancestor.
  A builder could have reported the ancestors from its mirror, but only if the mirror outlived the disaster, so `unknown` was needed anyway.
- Hosts run a build from a folder, such as a hotfix. `where` used to say of every commit that the stable build "lacks it".
- The controllers wait for `keep`. A forge is then told nothing, since it heard of the lost decisions.

The cost is some caution: if the first push after such a restore comes much later, its commits are `unknown` too, until they roll out.

**A late failure from CI** is recorded, but names no culprit while a release that has the commit is live or rolling out. To discard it would have been simpler, but then a rollout that failed would have blamed the wrong commit.

**A service without a source** keeps telling its forge about its commits, through the same function, until each has a final status.

**The built commit** comes first wherever a release is described, since people and scripts take the first id. `where`, `approve --commit` and `rollback --to` accept it.
`hold` and `publish` do not, because they act on one commit of the branch, and the built one is none of those.

## What was found on the way

- Seed 71129 of `explore --days` went back to an older commit, held a later one, which queues it again, and then rolled back. Every host served a commit that `where` called `built`.
  The old code asked whether the commit had *shipped*. The new code also asks whether the stable release *has* it.
- A lost commit was first recognised by its build, which the controllers had had to recover. Seed 8303044 lost a revert with the bytes of a build that the backup knew.
  Now the rollout that `keep` has put on record counts too.
- ST4 was the last case of a switch, which assumed that nothing else was left to wait for. That case now checks that the build is not ready.
- The browser's tests passed while a phone still showed the table of commits with one word on a line, and with the state out of sight. Only a screenshot showed it.

## What was left

`commits` keeps its old phrases, such as "shipped in", in its last column, and has the stage in a new one. To replace them would have broken scripts for no gain in truth.
