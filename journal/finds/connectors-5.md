# Changes of the source, comparisons, forges, CI and the dashboard, at 857423b8

Worst first. Paths are under internal/. Each script showed its fault in every run, of at least two, and each control passed. A `CASE` was run once.
CN173 and CN179 must win a race, and so try up to six times in a run. A single try of CN173 won in 2 of 4.

## CN187 and CN183. A commit from before a thaw is on trial for ever, and strands the fix

Sound commits never ship. An ordinary fault. After a rollback the fix and one more commit are pushed, while something that builds need is down for 20 s. That is mended, and the service thawed.
`status` says "waiting for the trial of commit ...", but no round begins, and neither commit is built again (CN187; watched for seven minutes). If the fix really breaks the build, `where` calls it `building` for ever, nobody is told, and `where --wait` never exits with 3 (CN183).
Breaks D40 and D1.
Cause: `planRound` (control/judge/rounds.go:26) gives a suspect below the floor no round, yet it stays a suspect. `WorthRetrying` (control/state/commits.go:433) then leaves the head alone, since its fault is a suspect.
The controls have a freeze in place of the rollback.

## CN173 and CN179. A builder's report is taken although the source has changed

`apply` comes while a builder is fetching a new commit, as when a pipeline applies the file on each merge.

- CN173: `paths` is widened to the commit's new folder. The commit is recorded as `ignored` all the same and never ships, and `where --wait` exits with 0. Breaks D40.
- CN179: `branch` goes from `main` to `release`, with a slow git server. The commit of `main` ships after the change, and hosts keep it, since `release` is now taken for a replica that is behind. Breaks SERVICE-FILE, Builds: "Changing `branch` ... drops the waiting commits".

Cause: `poll` (builder/watch.go:187) compares the source before its fetch, and `observeCommits` (control/state/commits.go:109) is not told which source a report is of. The window ends at the builder's next listing, within a second. By reading, a new `in_order` is missed in the same way.
The controls keep the fetch and the `apply` apart.

## CN180. A retry with `|| sleep` passes when every try fails

Wrong code on hosts. Plain use: `for i in 1 2 3; do ./check && break || sleep 1; done` is the usual way to write a retry. Every try fails, and the commit is live on every host.
Breaks SERVICE-FILE, Builds: "A loop with a line like `fetch && break` fails only if its last try does", and "a failure counts wherever it is". Cause: `isTry` (support/script/syntax.go:97) sees only a bare `&&`.
The control has `; sleep 1`, and fails the commit. These ship too:

| `CASE` | Line | Cause |
|---|---|---|
| `interpreter` | `if [ -n "$(git ls-files \| sh ./check)" ]`, or `\| python3 lint.py` | `isProbe` knows only a path or `xargs` as running more. A form of CN153. |
| `assignment` | `if found=$(./check) && [ -n "$found" ]; then exit 1; fi` | The assignment's failure is taken for a no. |
| `flag` | `if ./check \| grep FAILED; then failed=1; fi`, tested later | `failsOnYes` needs an `exit`. A form of CN151. |
| `while` | `while [ -n "$(./check)" ]` | A loop's condition is not `asked`. |
| `status` | `./check && echo ok`, and then `rc=$?`, which is only printed | `takesStatus` |

## CN174. A mended query does not reach the rollout that waits for it

A rollout waits, since its query is misspelt. RUNBOOK, "A rollout waits", says "Mend the query or the scrape, or `abort`". `apply` confirms the new query, and the rollout goes on asking the old one for the rest of its 45 minutes. Nothing says so.
Breaks that advice, and so D40. Cause: `dueAnalyses` (control/rollout/comparison.go:91) uses the policy that the rollout was accepted with.
The control mends the scrape.


## What held

`load.py` made 362 commits and 165 rollouts in three runs, with holds, reverts and `paths`, while nodes were paused and the webhooks' receiver failed. No held or bad commit was served, no sound one blamed, and `where`, the forge and the webhooks agreed with the hosts.

## Verdicts on earlier leads

| Lead | Verdict |
|---|---|
| A late `publish --failed` | CN170 |
| `publish` for an ignored commit after a failed one | CN171 |
| SetAccess takes `"access": null` | True. It is taken as if left out, and removes all access. It widens nothing, and API.md does not list it as refused. |
| An entry point that drops root | True: both are root's, with modes 0400 and 0700. It can read or hand them over first, so no promise is broken. |
| `$PORT` in an image's variables | CN184 |
| Few services send `commit.reverted` | CN185 |
| `--json` has `fleet_ms` | True. API.md should say so. |
| `while [ -n "$(./bad)" ]`, and `rc=$?` | CN180 |
| Two services share a `webhook-id` | Not shown in 55 such webhooks for 22 reverts. By reading it remains possible. |
| `drainMs` is no stated drain | By reading, only for the default of 30 s. The host then waits, which is safe, and the API has `drainStated`. |
| `init` says `sh` | True, and only words. |
| `secret set` lifts `mayHaveSilenced` | By reading, mended. The first wave of another new build still lifts it. |
| A probe's log replaces the commit's | By reading, mended: a probe has no log. |
| `holdsUpACommit` and a slow start | By reading, mended: it waits for `start_timeout`. |
| A pointer that is fetched and changed, and an early `exit 0` | CN186 |

## Leads

These were only read.

- With a negative value, as of a negated rate of success, `max_ratio` makes the limit stricter than the old value, so an equal build is bad.
- A trial's round or a probe that is being built when the commands change is probably taken too, as in CN172.
- A build of a deleted service may be taken for a new one of the same name.
- A commit stays `in_order` after that key has been removed.
- The dashboard may also say "Shipped" of a commit that no stage has any more, after a hotfix.
