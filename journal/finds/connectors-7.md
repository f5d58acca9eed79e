# Clients and connectors, at 13efac9f

Found at 13efac9f, on unchanged programs, by a model. The scripts need only `test/regressions/harness` as it is. The worst come first.
The fixes are untested proposals.

### CT8. Prometheus keeps scraping the old program, so a bad build passes every wave
- Class: W
- Needs: plain use (metrics behind a `tcp` front, which is the default of a named port, and a program that takes a bake to stop)
- Promise: COMPARISONS compares "the hosts on the new build", and "a wave passes only on samples that were taken after its hosts switched" (D13, D14).
- Cause: behind `tcp`, `kernel` and `inherit`, open connections stay with the old program, and Prometheus keeps its own alive. The samples are fresh, but are the old program's. `rollout/comparison.go`, `dueAnalyses` and `waveCountsFrom`, count from the wave's `Reached`, and ignore draining programs. With the default waves, bake and drain, a build with an error ratio of 1 succeeded under `max: 0.1`.
- Same mistake elsewhere: by reading, tryouts, and the baseline after a rollback, which may be the bad program's.
- Fix: unless every port is `http`, count `SinceSwitch` and the window from when the cohort's old programs have exited or have no connections. Hosts already report old programs.

### CT4. A slow query passes a wave on a sample from before the switch
- Class: W
- Needs: an ordinary fault (a query that takes seconds), and a wave of one host, or hosts that are scraped together. A fast query leaves a smaller gap.
- Promise: D14, as above.
- Cause: `analysis/prometheus.go`, `compare`, reads the figure first, and calls `lateSeries` afterwards. Each is evaluated at its own time. A scrape in between makes the old figure pass for a fresh one. A bad build succeeded with "errors: 0 on the new hosts".
- Same mistake elsewhere: by reading, a rate that is empty for want of a second sample, which `or vector(0)` turns into a pass.
- Fix: ask for the ages first, or evaluate all queries of one analysis at the time that the first answer gives.

### CT1. A branch such as `main备份` hides every new commit of `main`
- Class: W (no merged commit ships again, and `status` and `doctor` say that all is well)
- Needs: plain use (a copy of the branch's tip, under a name that continues with a character that is not ASCII)
- Promise: G37, "no merged commit is lost" and each sound one ships in 30 minutes.
- Cause: `builder/poller.go`, `namedBranches`, asks for `refs/heads/main*` and reads git's trace, which writes such bytes as `\345`. `receivedRef` ends a name at a backslash, so the other branch is read as `refs/heads/main`, and overwrites it. `watch.go`, `follow`, then finds the tip equal to the head, fetches nothing and reports the branch as read.
- Same mistake elsewhere: by reading, force pushes and reverts go unseen too.
- Fix: end a name only at a space, the line's end or `\0`, and ignore a line with another escape.

### CT9. A drain during a rollback takes a switching reader's data, and that host then blocks the shard's rollback
- Class: H (the drain and the rollback wait for each other; replicas serve the bad build, and one host serves nothing. It was watched for 120 s, when `status` still promised over 6 minutes more)
- Needs: plain use (a `stop-first` reader of data, `max_unavailable`, and `hosts drain` during a rollback)
- Promise: D73 (data is not taken from a host while a program reads it), D67, and G22 (a rollback is sooner than a rollout).
- Cause: the same function as SD11, but with no fault. `rollout/dataturns.go`, `stillReading`, protects data only while its reader reports SERVES. In its turn back the reader stops, and the data is drained within 0.2 s. The earlier build then waits for the data, and keeps the turn. `rollout/drains.go`, `chooseDrains`, does not drain the program of that host either. It was first met in a random run, where it ended after 170 s, just as that agent was restarted. A drain during a rollout did not show it.
- Fix: SD11's (drain data only once every reader there is drained). Also let a host that has a turn, and serves nothing, be drained at once. Run this script after the fix of SD11.

### CT12. `$hosts` between backticks matches no host whose name has a dot, so a bad build passes
- Class: W
- Needs: plain use (host names with dots, a raw string in the query, and `or vector(0)` or `if_missing: pass`)
- Promise: D13. COMPARISONS calls `$hosts` "a pattern", and `apply` accepts the query as one that selects its hosts.
- Cause: `analysis/prometheus.go`, `fillIn`, doubles each backslash, which is right only between quotes. The age check does not notice, since it prints the selector again with double quotes. A build that failed 9.5 requests a second succeeded under `max: 0.1`.
- Fix: write a dot as `[.]`, which needs no backslash.

### CT11. `hosts drain SELECTOR --wait` follows the label, and not the hosts that it drained
- Class: W (as in CL6, the operator then switches off a machine whose program is still saving)
- Needs: plain use (a host loses or gets the label during the wait)
- Promise: D67, "`--wait` returns once the programs have exited".
- Cause: `cli/drain.go`, `awaitDrain`, evaluates the selector at each poll. A drained host that loses the label drops out, and an empty list counts as done: "Drained", and exit code 0. A host that gets the label, or by reading one that joins the rack, has no drain, so the command exits with 3 and says that the drain has ended. This is not CL6: the host stays a member of its service.
- Fix: have the order return the hosts that it drained, and wait for those.

### CT14. `rollback --each` undoes a change of `readers`, keeps the bad data, and exits with 0
- Class: W
- Needs: plain use (a file adds a reader after the shipment)
- Promise: D79, "undoes the last shipment". DATA, "A rollback of data leaves its `readers` as they are".
- Cause: `cli/family.go`, `rollBackEach`, takes each member's newest rollout, even one of settings only. A repeat says "rolled back already", and exits with 0. It is close to CL2, but a plain `rollback` also picks that rollout, so CL2's proposed fix would not cure it. Both print that `readers` go back, and `status` calls the file withdrawn, although the new reader keeps its access.
- Fix: for a data service, pass over rollouts that change only `readers`, as a rollback passes over restarts.

### CT15. Silent hosts of a later stage are listed with the first stage's port
- Class: W
- Needs: an ordinary fault (relays or agents are down), while a new `listen` waits at a gate
- Promise: D70, "Fleetwave's own trouble never empties a balancer".
- Cause: `rollout/endpoints.go`, `Term.Endpoints`, gives every host without a report the settings of `svc.Stable()`, which is the first stage's. Two of three hosts were listed on a port where nothing listens. The script reads `endpoints`; `dns` has the same list.
- Same mistake elsewhere: by reading, silent hosts that a running wave has switched, and pinned hosts once CL4 is fixed.
- Fix: give a silent host the release that the goal assigns to it.

### CT13. `--each` leaves out the shards that a key cannot see, and exits with 0
- Class: W
- Needs: plain use (a key for named shards, and a family that has grown since)
- Promise: D79 and D78; D122, 0 means done.
- Cause: `cli/family.go`, `family`, takes the members from `ListServices`, which is filtered by rights. `rollback --each` undid two of three shards without a word of the third. `watch --each` also reports only those.
- Fix: give the family's size with each member, and refuse `--each` if some are hidden. Let a grant name a family: `token create --service index` is accepted now.

### CT2. One forbidden repository stops the commits of the others with its login
- Class: P (another team's service never ships again)
- Needs: one fault (the login loses its right to one repository), and a sound service with a `poll` above a minute, as with webhooks
- Promise: G37. BRANCHES says only that a refused login is tried less often.
- Cause: `builder/refusals.go`, `admit`. After five refusals the whole site rests, and gets one try in 30 s. That goes to whoever asks first, which is always the forbidden repository, since it polls more often. The sound one was not asked once in 300 s. Its status shows the other repository's address and error. A webhook's poll takes the same path.
- Fix: count distinct repositories towards the site's streak, and never hold back a repository that has no refusal of its own.

### CT3. One cut fetch keeps a hotfix or a tryout from ever being built on that builder
- Class: P (the emergency path stays broken after the fault has gone)
- Needs: one fault (one connection to the git server breaks)
- Promise: D48 and D37; ROBUSTNESS, a fault "may cost time".
- Cause: `builder/mirror.go`, `obtain`, trusts `has`, which looks only for the commit object. Git unpacks a small fetch as it comes, so the commit is there without its blobs. Every later order fails with "missing blob object". `isDamaged` does not help, since `fsck` ignores what no ref reaches. Only a new commit id gets round it.
- Same mistake elsewhere: by reading, a builder that is killed in that fetch, and every other caller of `obtain`. Submodules already guard against this with `refs/kept`.
- Fix: fetch by id into a ref, and take only that ref, or ancestry of a fetched tip, as proof.

### CT5. A query that selects two metrics at once lets no wave pass
- Class: W (every sound build is rolled back at its deadline)
- Needs: plain use (`sum({__name__=~"a|b",host=~"$hosts"})`, which `apply` accepts and Prometheus answers)
- Promise: G37, D14.
- Cause: `analysis/prometheus.go`, `lateSeries`, wraps the selector in `timestamp()`, which drops the name. Prometheus refuses that with "vector cannot contain metrics with the same labelset".
- Fix: have `apply` refuse a selector without exactly one name, unless the file states `looks_back`, and skip the age check for it then.

### CT6. `try` and `hotfix` never return once their service is deleted
- Class: H
- Needs: plain use
- Promise: TRYOUTS, "the command waits for the result" (D37), and the exit codes (D122). A CI job hangs in silence.
- Cause: `cli/try.go`, `awaitTryout`, and `cli/hotfix.go`, `awaitHotfix`, use `fetchService`, which turns every error into nil, and take nil for an outage.
- Same mistake elsewhere: by reading, a revoked key or an ended session during the wait.
- Fix: retry only on `unavailable`, as `followRestart` does.

### CT10. A file whose `reads` and `readers` disagree is applied in part
- Class: P
- Needs: plain use (a typing mistake in a file of several services)
- Promise: SERVICE-FILE, "Nothing is applied unless the whole file is valid" (D99).
- Cause: `cli/apply.go` and `servicefile.ParseAll` check `after` across a file, but not `run.reads` against the file's own `readers` and `for_each`. `plan` exits with 0. `apply` changes the earlier services, whose settings roll out, and then exits with 5.
- Fix: check each `reads` against the file's data services, and then the fleet's, before the first order and in `plan`.

### CT7. `delete` leaves a tryout's status pending in the forge for good
- Class: P
- Needs: plain use (also if only `source` is removed)
- Promise: BRANCHES, "Deleting a service ... ends its pending statuses". This is CN25 again, for tryouts.
- Cause: `forge/deletion.go`, `lookAtDeletion` and `recordWoundUp`, know only `Forge.Abandoned` and the commits. Nothing notes tried commits, or waits for their statuses.
- Fix: add the tried commits, with the name `/try`, to what a deletion has to tell, and wind up only after those.

## Runs

Each script showed its fault in 2 of 2 runs, and its control passed. The other cases (CT3 `try`, CT6 `hotfix`, CT7 `source`, CT10 `by`, CT11 `joins`) showed in 1 of 1.

## What held

- **A real HAProxy behind `dns`,** with `retries 0`, two shards of three `stop-first` readers, and a lead of 3 s. Two runs of about nine minutes had ships, bad builds, aborts, rollbacks, data, secrets, restarts, pins and drains.
  In one of them leaders, relays and agents were killed or paused about every 17 s. None of 41,530 requests failed or took over 0.9 s. All 131 stops came after the lead and after leaving DNS, and no shard's answer was empty. No node was cut off.
- `endpoints` kept all hosts through eight changes of leader. `dns` kept working through a rotation of the keys, and kept all hosts while all were sick. `/ready` stayed 200 through an upgrade of the agents.
- `set` and the API refused a secret's variable, `PORT`, a zero byte and empty selectors. A repository with SHA-256 ships. A rollback of data took no reader's access away.

## Leads

- An outage of a submodule's server for 25 s has a sound commit named "the culprit", since the control's copy is in the mirror. It shipped after the outage. This was seen twice, and is close to X73.
- A webhook's poll that fails is not repeated before `source.poll`, which has no upper bound (by reading).
- `dns` gives a host that advertises a name 300 ms to resolve, and otherwise answers without it and without an error. It keeps no list across its own restart. It ignores `_NAME._tcp`, so a named port gets the main one (all by reading).
- After a supervisor is killed, its host is out of `dns` until the next health check (14 s there), although `/ready` gives 200.
- `config` of a data service prints the `paths` that were derived from `output`. If that copy's `for_each` or `output` is then edited, the other folders' commits would be ignored.
- A submodule with `update = none` is fetched all the same. Pushes do not go through `refusedLogins` (both by reading).
- Not played: the shared cache, SSH, `--build-user`, a real forge, gRPC through the fronts, and partitions.
