# A first reading of the manual

**The problem.** The manual had just been rewritten by those who knew the code. Tests parse its examples, but cannot say whether a newcomer gets anywhere with it, or whether the rewrite changed a promise.

**The method.** The reader was a model, and no person has repeated the trial. It had read no source, test or journal, only the README, the manual and the program's help.
It wrote a small price service in Python, and ran it on `fleetwave dev --hosts 5`: three shards of three replicas, and six canaries in two of the shards. The program was that of commit ec3fb685.
A fleet lived for one script, so the reader could not react to one command before it wrote the next. It read the pages on services, the guide, the walk-through and half of the runbook first, which is more than most people would.

| Script | What it did | Result |
|---|---|---|
| 1 | Labelled hosts, applied the file, tried a branch, merged, shipped a hotfix, rolled back, and reviewed it with `events`, `history`, `show`, `audit` and `report`. | All worked at the first try. The commit that was meant to be bad shipped, rightly: the reader had put its fault after the line that serves for ever. |
| 2 | Merged a commit that crashes, with `hold: true`. Shipped a hotfix beside the held commit, merged it, and rolled a later commit back. | The commit was named as the culprit after 11 s, and the next shipped without it. A hotfix from the wrong base was refused, with the `git rebase` to run. |
| 3 | The same commit without `hold`, and then one that crashes in one shard only. | The first blocked the branch until its fix, as the manual says. The second was rolled back twice, and never blamed. |

The 11 s are from one run on a busy machine. No pull request was tried, only its branch: the builder of `fleetwave dev` refuses `refs/pull/1/head`, as the walk-through says.

## Two surprises in behaviour

**Merging a hotfix removed a held commit from the branch.** The manual said to branch from the commit that hosts run, and to bring the fix back "by a merge, a squash or cherry-picks".
While a commit is held, hosts run a commit that has the branch's own as its parent and undoes the held one. So the merge undid it on the branch too. The held commit then passed its rounds, and was shown as live with none of its change there.
The page now says to cherry-pick. In a fourth script, that ended the wait for the hotfix, and the held commit stayed held and on the branch. The bug is open as [LD1](bugs/LD1-merging-a-hotfix-undid-a-held-commit.md).

**A build that crashes in one shard was never barred.** Each rollout failed on one replica of that shard, a different one each time. It took one more host to see whether the build or the host was at fault, but from another shard.
So both stalled, `where` said only `built`, and `show` advised repairing the host. No client was harmed. The manual had said that any second stall bars a build, and that the first pause is five minutes. The code does neither, and the page was corrected.
This was mended shortly afterwards: a build that fails on one host is now also tried in that host's shard. Played again, the same fault was blamed on its commit in the first rollout.
In virtual time, with 2 to 10 shards and four plans of waves, all 44 cases ended in a verdict at once, and none did without the fix.

## Messages

| Stumble | Mend |
|---|---|
| After a tryout that had passed, `status` warned of "the release that was rolled back", and gave the state "rolling back". | It says that a tryout is ending. The dashboard's heading is unchanged. |
| `where HEAD` advised `--wait`, which would have waited in vain. | It says at once that it needs an id. |
| After `git revert && git push`, as in the runbook, `thaw` said that the reverted commit "goes out again". It had made its list before it waited for the revert. | It leaves reverted commits out. |
| `hosts label region=us-east` said that no node is called that, though other commands take a selector. | It says that labels change on one host at a time. |
| `events SERVICE` advised naming a service. A hotfix was "by admin, for vat is wrong". `plan` spoke of a commit that "changes source.in_order". `doctor` printed a Go slice, and "the disk gets deltas and a start reads nothing". The file from `init` had the old form of `ship`. | Reworded. |

These were left as they are:

- `where` and `commits` call a commit's state its "stage", which is also the word for a part of the fleet. The JSON field has that name, so the runbook explains it instead.
- `history` can say "rolled back: rolled back by admin", and `status` lists a culprit twice, as `Culprit` and as `Held`.
- A refused hotfix stays in `status`, and came back there after a rollback.
- A canary that starts the build which it had stopped is said to have "switched to a new program".
- `logs build` prints nothing at all for a script that printed nothing.

## The comparison with the old pages

The same model compared the pages of commit d7075893 with the new ones, clause by clause.

| Pages | Found |
|---|---|
| The promises | None had become weaker or stronger. One limit was out of date in both versions: a change to `in_order` does cover the commits that are waiting. |
| The page on services, and the pages made from it | It had lost its links to the examples and the terms, and the rule that held settings wait for another build than the stable one. Both versions had the wrong rule for stalls, and a table which said that later commits always ship without a held one. |
| The upgrade steps, of all versions | None was lost or changed in meaning. |

**A wrong guess.** The new page on storage says that a host with a missing folder "neither stops nor starts anything", where the old one had "stops and starts nothing". That looked like a changed promise, but the new sentence is what the code's design intends.
