# The core, at 13efac9f

Each script showed its fault in two runs at least, and passed its control. The cases `narrow`, `labels` and `shard` of CS1, and `to` of CS6, ran once.
The scripts CS1 and CS2 import `harness/shards.py`, which is in the earlier testers' finds. Every fix is an untested proposal.

### CS1. A change of a stage's hosts stops all of the moved hosts at once
- Class: P. Needs: plain use. To break `min_healthy` too, the lead must just have changed (CASE=leader).
- Promise: D59, D60 and G15. ROLLOUTS allows a change of a stage's `hosts` between rollouts, and SHARDS says that a host stops a healthy program only in its turn.
- Shown: with `max_unavailable: 1`, three of five hosts stop in the same instant: by a wider stage, a narrower one, `hosts label`, and under a bound for a shard. Just after a hand-over, `min_healthy: 4` falls to 2. An approval moves the same hosts one by one.
- Cause: `track.Editor.regroup` (track/stages.go; from `TakeFile` and `RegroupStages`) assigns the hosts another release, and neither defers them nor begins turns. Only `deferrals.takeBack` (rollout/deferrals.go) notices afterwards. It acts only if a floor is at risk, never for `max_unavailable`, and not before `HadTimeForReports`. Permits for a good release are never withheld. That race is why shards.md saw stages move in turn.
- Fix: in the command that regroups, call `tr.Defer(moved, the stable releases that they leave...)` for each host whose stable release changes. `startRollout` and `TakePlacement` regroup too.

### CS2. `rollback --secret` ends the turns of a running rollout, and all its waiting hosts stop at once
- Class: P (an outage of a whole shard). Needs: plain use.
- Promise: G15, D59 and D60.
- Shown: a release enters the second stage in turns, and only the first stage has the secret yet. 0.1 s after the order, all four replicas of the second stage are down, under `min_healthy: 3`.
- Cause: `rollBackSecret` (track/secretversions.go) ends the running rollout only if that has the version. `takeVersionAway` then calls `beginTurnsBack` (track/turns.go), which replaces `tr.Turns`, and takes forward turns for those of a rollout that has ended. The waiting hosts get the wave's assignment. By reading, later waves then have no turns either, and a pause does not hold those hosts. A running restart, or a later stage that has yet to get the version, takes the same path.
- Fix: whenever a recall begins turns, end the running rollout first (as overtaken, with `keepPauseOf`), as `withdrawFault` does. Have `beginTurnsBack` never drop the turns of a rollout that is running.

### CS3. A supervisor that is killed on a hung disk is not replaced, and clients are not served (U42, now shown)
- Class: H. Needs: several (a hung disk, and a killed supervisor).
- Promise: G13 and G36. `hosts` meanwhile says that the supervisor "will be killed and replaced".
- Shown: nothing is served for the 50 s for which the disk stays hung, although the program is sound. It passes with a sound disk, and on a hung one if the program logs nothing.
- Cause: a thread of the supervisor waits in a write of the program's log (`percpu_rwsem_wait`), so the dead process keeps its files open, with its lock and its socket. `dialIn` and `lockFolder` (host/supervisor/client.go) take the lock for a sign of life.
- Fix: treat a supervisor whose main thread is a zombie as gone, and give its successor another run folder or lock, as the hand-over of CO155 does. Or let a child that holds no lock write the log.

### CS4. After `rollback --secret`, hosts stay on their fallback, for six hours under `stop-first`
- Class: P and W (hosts run another build than the command says). Needs: one fault (the newer password stops working after a later build has shipped).
- Promise: G22, B13 and D186. The command says that hosts "are returning to version 1 of it, and keep their builds".
- Shown: 150 s after the order, with a `rollback_deadline` of 30 s, all hosts still serve the earlier build, and have never tried the stable one with the old password. The six hours are read from `lateTryAt`. In CASE=both, hosts that serve nothing start the earlier build, and not the stable one. To set the old value again mends all hosts in seconds.
- Cause: `swapVersion` (track/secretversions.go) makes another release, but keeps its `Rollout`. Hosts keep failures by that (`releases.record` and `failedAt` in host/reconcile), so `failures.target` holds the failures under the withdrawn version against the new release. By reading, `withNewestSecrets` and a pin's `withStagesSecrets` keep it too.
- Fix: put the release's id in the host's record, and forget its strikes, relapses and `GaveUp` when the goal names another id for that rollout.

### CS5. A new service's build gets the `$HOME` of a deleted service of the same name (U41, now shown)
- Class: S, and slight; W if the build uses a cache there. Needs: one fault (the builder is down from the `delete` to the `apply`).
- Promise: G46, and REFERENCE's "forget it". A builder that is up does remove that home.
- Shown: under `--build-user`, the new service, of another repository, ships the deleted one's token and cached object.
- Cause: `removeUnusedFolders` (builder/folder.go) and `workspace` go by the name alone, so a deletion counts only if a listing shows the gap. By reading, the shared cache's keys (`sharedcache`) go by the name too, with no fault needed.
- Fix: give a service the index of the entry that made it, put that in the workspace and in the cache's keys, and discard a workspace with another.

### CS6. After a second, deeper rollback, a plain `thaw` is accepted, and the rolled-back commit returns to every host
- Class: W. Needs: plain use. The load `whole.py` met it first.
- Promise: D194, and RUNBOOK's refusal of `thaw` "until something has been merged, held or reverted since the rollback".
- Shown: the newest commit is rolled back, an unrelated one is merged, and the commit before is rolled back too (by `--rollout` or `--to`). `thaw` exits with 0, and the fault is live again 3 s later. One rollback of both commits, after the same merge, has the thaw refused. The load also showed it with a thaw between the two rollbacks.
- Cause: `newestStopped` (branch/freeze.go) picks the stopped release with the newest commit, and `CheckMended` takes the time of that release's bar for the time of the rollback. That is the first rollback's, so a merge between the two counts as the cure. By reading, so does a hold or a revert of the innocent commit.
- Fix: judge each rollback of the present freeze by itself, or take the latest bar among the stopped releases for the time, and count only the holds and reverts of the commits that this one took out.

### CS7. A secret that the first stage has dropped never reaches a pinned host, and cannot be taken back from a later stage
- Class: P. Needs: plain use. The first half is a lead of tracks.md.
- Promise: D56 (a new secret changes a pinned host, since the old one may be revoked), and D186.
- Shown: after a file has dropped or renamed the secret, `secret set` says "Stored version 2", the pinned host keeps the old value, and `status` is silent. In CASE=stage, the later stage gets the new version, and `rollback --secret` is then refused with "web runs with no secret called PW", which is false.
- Cause: `withStagesSecrets` (track/pins.go) takes a version only from the stable release of the pin's stage. `versionsToSwap` and `versionBefore` (track/secretversions.go) look only at the first stage.
- Fix: if its stage lacks the name, give a pin the newest version that is not rejected, as `versionToKeep` does for a rollback. Have `versionsToSwap` take the first stage or pin that has the name, and its last rotation's `Previous`.

### CS8. The rollback of another release ends a pause, and the paused release then goes to every host
- Class: W. Needs: plain use, in a service without a `source`. It has the cause of TK2, by two other routes.
- Promise: D114, and D7 (a rollback in any stage freezes the service).
- Shown: a release is paused in the second stage, and a newer one that only the first stage has is rolled back. The paused release has a new rollout at once, which nothing pauses. In CASE=settings, paused settings go to every host, on the earlier build, after the build before them is rolled back.
- Cause: `withdrawFault` (track/rollback.go) ends the running rollout, as overtaken or with `CAUSE_OPERATOR`, and never calls `keepPauseOf`. `stopTrain` looks only at the gate of the rolled-back rollout's own stage. A fix of TK2 that covers only `CAUSE_OVERTAKEN` would miss the second case.
- Fix: call `keepPauseOf` in `EndRolledBack` for every ending but one that names that very rollout.

### CS9. After a rollback in a later stage, held settings go out on the build that cannot use them
- Class: W. Needs: plain use.
- Promise: D91 (`--hold` waits for a build other than the stable one) and D93 (`set` sends out only its own change).
- Shown: held settings reach the first stage with their build, and a flag is then `set`. A verdict in the second stage, or `rollback --stage`, withdraws both. The flag rolls out again by itself, and the old build runs with the held setting. Without the flag they stay held. A service with a `source` is frozen then, so by reading it does the same at the thaw.
- Cause: a change stores the whole run section, so the flag's has the held setting in it. `markWithdrawn` (track/rollback.go) makes both wait again, and `unheldChanges` (track/settings.go) then takes the flag's as due. `followRollback` calls `markWithdrawn` too, and freezes nothing.
- Fix: in `markWithdrawn`, hold every returning file that keeps a part of a returning held one (`keptChanges`). Better, store the edit of a `set`, and make it again on the release that hosts go back to.

### CS10. Settings whose rollout is aborted in a later stage are not rejected, and the next build takes them to every host
- Class: P. Needs: plain use. The service is frozen meanwhile, so it takes a thaw or `--despite-freeze`.
- Promise: D92, and SETTINGS: "An `abort` also rejects the settings that its rollout carries". Only for secrets does the manual make an exception of later stages.
- Shown: after the abort, the next build succeeds in both stages with the aborted value. After the same abort in the first stage it has the old value.
- Cause: `steer` (track/rollouts.go) calls `rejectChanges` only if `StageIndex == 0`. `turnedAwayFrom` keeps the aborted release at its gate, but not the later ones that carry its settings.
- Fix: on such an abort, withdraw the settings from the earlier stages as a rollback does, without a bar. Or keep at the gate every release that still has them (`keptChanges`), until an approval names it.

## The load and its checker

`loads/core/whole.py` and `whole_checker.py` add a branch, three stages, secrets, variables, shards, turns, a comparison, upgrades of the agents and restores. They belong beside `load.py`, which now plays only as a main program.
`checker.py` has one correction: a program that started within 0.3 s of a power cut was taken to have died in it, which gave a false alarm about P6.

Eleven runs of `whole.py` had about 99,000 requests, 1,500 commands and 800 rollouts, and two of `load.py` had 14,000 requests and 77 rollouts. Only CS6 came from a record, and by reading it. The rule for it was added afterwards.
The checker was changed after false alarms in three runs, with no second reader:

- A rollout that a restore has lost may never have been read. So starts between a backup and its restore are not judged against waves, and an `unpin` of that time may be lost.
- A replica that lost power 0.3 s after two others were told to stop had been counted as down before.

## U41 and U42

- U41, the permit: by reading, it is no bug. `fleet.Revoked` waits for the permits of `OlderGood`, which has the named old releases. No script stages that very race.
- U41, the deleted service: a build that was under way at the `delete` did not reach the new service. Its home can (CS5).
- U42, the agent that died: 131 freezes of whole machines, of 9 to 25 s, with installed and rolled-out agents, did not repeat it. The supervisor's lock is CS3.

## Leads

All are from reading.

- `followRollback` and `BarRelease` recall pinned hosts without ending a running rollout, and so should drop its turns as in CS2.
- A chain's rollback should send held settings out as in CS9, with no freeze.
- ROLLOUTS says that a rollback in any stage freezes the service. `stopTrain` does not freeze one without a `source` after a verdict, or after a rollback in the first stage.
- A commit that was merged before a rollback, but first seen after it because the builder was down, lets a plain `thaw` through.
- A soak passes while all hosts of the stage before are drained.
- `removeEmptyStages` leaves the `StageIndex` of past rollouts as it was, so `rollback --stage` may then go by another stage's releases.
- `awaitsTurn` keeps a program's first deadline. A host that once waited in turns that came to nothing may skip its turn in a much later rollback.
- An unpinned host that cannot switch may keep the turns open, and so hold every rollout and secret for a whole `deadline`.
- Not played: canaries and holds beside stages, a real Prometheus, servers of 0.4.0, and over 8 hosts.
