# Hotfixes

This command was built, taken out again, and brought back with other rules. [The last two sections](#why-it-was-taken-out) say why, and which.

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
- **Only an admin may order one.** Builders run the ref's code as the service's build user, with its caches. That is the power of a service file, which deployers lack.
  With it, the build can be as warm as a commit's. Refs of pull requests are refused, since on a public forge anybody can make one.
- **Builders learn of it from the list of services,** and claim it with `ExtendClaim`. A builder of an earlier version never sees the job.

## What the first storms found

The second seed of `explore --with hotfixes` had a host start a build that the order had just taken from it. The dry run that shows what a command revokes ran
on a state of version 0, where the order was refused, so the leader waited for no permits. Every order that needs a newer version had that fault.

## Why it was taken out

It had passed 100 storms and 150 days of `explore`. Then a model that had not written it used it on real processes, and saw these within ten minutes.

| Steps | What happened | The rule that is wrong |
|---|---|---|
| While a hotfix bakes, order one with a mistyped ref. | The good one was rolled back for good, and the train shipped on without it. | The order ends the running rollout before its ref has been resolved and built. |
| While a hotfix bakes, repeat the order. | Every host restarted on the unfixed build, and then on the fix. | The same. |
| After `hotfix --end` or a ship by hand, order another from the head of the branch. | Hosts lost the first fix, and ran a held commit in a freeze. | If the stable build has no commit, the checks of ancestry pass where they should refuse. |
| Run `ship --commit` while a hotfix is unmerged. | It replaced the hotfix without a word. | It needs a flag. |
| Merge the ref with `git merge -s ours`. | That counted as merged, and the train removed the fix. | Ancestry was taken for the change. |

`where` and `commits` also called earlier commits unknown while a hotfix was live, `status` hid a second hotfix that had failed, and `--end` was unclear about which of two it had ended.
A command for emergencies must not take a fix away.

## The rules that brought it back

| Fault | Rule | Rejected |
|---|---|---|
| A mistyped or repeated order ended a fix. | An order changes nothing for hosts until its ref is built. A second order is refused while one is pending. A ref with the commit that hosts are getting follows that rollout. | Letting the newer order replace the pending one: a typo would still have cost a fix that was being built. A queue: it would report a typo only after another's build. |
| A second hotfix sent hosts back to the unfixed build in between. | A hotfix overtakes only the train. It waits for any rollout that an operator has ordered, and must be on top of that. | Overtaking with a flag. `abort` does that already, and says what it does. |
| The train could succeed during the build, and make the hotfix stale. | Once the ref has been accepted, the train's rollout opens no wave and does not succeed. | Ending it then. If the build fails, it can simply go on. |
| Without a commit, the checks passed. | An ended hotfix keeps its record. After a ship by hand the order needs `--replace-live`, and may have only the commits of the last release that had any. A base that the controllers do not know is refused, unless the builder finds it in the live commit. | |
| `ship` replaced it silently. | It needs `--replace-hotfix`, unless its commit has the carriers and the hotfix's rollout is over. | |
| `merge -s ours` counted. | Only files count: applying the fix to a commit must change nothing. | Trusting ancestry or `cherry-pick -x` when the fix conflicts. `merge -X ours` looks the same as a careful resolution, so both take `--end`. |
| Earlier commits were unknown. | `Contents.Has` answers for the commit that the hotfix is on. | |

Two more things changed on the way. A freeze that came during the build used to cancel the hotfix, as it does an upload. But people freeze a service *because* they are
fixing it, so the hotfix now goes on. And it used to take waiting settings along, as `ship` does, including those that were held for new code. The first mend took
only those that were not held, and three of 40 storms then found it shipping a file that a later one had replaced. It now takes none.

The script `hotfix` gives every host a client, and fails if one request fails or if a host that has served the fix ever serves without it.

A release names its hotfix's commit in a field of its own, which no rule reads. With it in `commit`, every rule that looks a release's commit up on the branch would have taken the hotfix for one that a restore had lost.

A day with hotfixes also found a fault in `rollback --to`. It rejected a waiting file that had a setting of the newest release that it undid, but not of one in between. It now looks at them all.
