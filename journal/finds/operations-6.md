# The operator's tools, at 13efac9f

The tester is a model. Everything ran at 13efac9f, on real processes. The scripts need only the modules of `test/regressions/harness`.
`$RELEASED` was built from 046812aa, unchanged, with the release's `-X ...cli.release=0.4.0`.
Every fix below is an untested proposal.

### OU8. The upgrade loses a home that its user has by its group
- Class: L (the files are hidden, not deleted, and the program serves without them)
- Needs: plain use (the upgrade from 0.4.0, and a `run.user` whose home is `root:USER` 0770. With CASE=inner it is root's, and the user owns a folder in it.)
- Promise: STORAGE.md, "If a service has files there on any host, its home becomes data when that host is upgraded ... The home of a `run.user` stays where it is" (D107), and "A host never starts a program on an empty folder by mistake".
- Cause: `host/volume/formerhome.go`, `homeOwnedBy`, returns no home unless the user owns the top folder. Version 0.4.0 set `$HOME` to it whoever owned it. So `KeepsHome` records nothing. `stop-first` means `home: data`, so `findDataHome` makes a new, empty, writable home beside the identity. The rollout succeeds, and `status` and `doctor` say nothing.
- Same mistake elsewhere (by reading): the `$HOME` of an agent without root goes through the same function. `findAccountHome` also demands that the user owns the top folder.
- Fix: in a home of another owner (other than `/`), look for files that the user owns. If there is one, record the home. Compare the user with the recorded one, and not with the folder's owner.
- Runs: shows in 3 of 3 (CASE=inner in 1); the control passed 1 of 1.

### OU4. Enrolling a host again gives a `run.user` an empty home
- Class: L (hidden, as above)
- Needs: plain use (a service from 0.4.0 with files in its `run.user`'s home, and a new key, name or rack for the host at any later time)
- Promise: as OU8 (D104, D106, D107). RUNBOOK.md tells the operator to empty the identity folder.
- Cause: the only trace of such a home is `homes/SERVICE` in the identity folder (`host/volume/homerecord.go`, `accountHomeFile`). `AdoptAll` and `agent/folders.go`, `adoptFolders`, record `run.data` again, but not this, even while the program is running on it. `KeepsHome` looks into the user's home only while `FormerHome.Unseen` is set. So `findDataHome` falls through to `keepHome`, which makes an empty one. With CASE=off that happens at the boot.
- CASE=emptied has a second cause: the host gets the new package and an empty `--data` together. `reconcile/homes.go`, `inheritFormerHome`, needs the memory that 0.4.0 left in `--data`, so nobody looks (against D103).
- Same mistake elsewhere: a service that was deleted under 0.4.0 and is applied again after the upgrade starts empty too (seen once). By reading, so does a replacement host to which the files are restored "at the same path".
- Fix: before making a new home for a service with a `run.user`, look into that user's home. If it has kept files and the goal's `DataHomeThrough` came from an upgrade, record it, or else refuse with the `rm`/`mkdir` that accepts an empty start. Also keep a link to it in `--data`, and adopt a running program's `HomeDir`.
- Runs: shows in 6 of 6 (2 of each case, half of them as drafts); the control passed 3 of 3.

### OU9. A rollback of the agent gives a `stop-first` program an empty home
- Class: L (hidden, and the next upgrade does not bring the files back)
- Needs: plain use (`rollback fleetwave-agent` to 0.4.0, and a `run.user` whose first files were written under the new agent)
- Promise: STORAGE.md, "A home that has been data stays data, on every host and for every release" (D106, D137). The changelog says not to *state* `home: data` before `upgrade --finish` for this reason. This file states nothing that 0.4.0 lacks, so a guard on new keys (the fix of OT6) would not catch it.
- Cause: `fleet.HomeOf` makes `stop-first` mean `home: data`, so `findDataHome` gives the program `IDENTITY-homes/ID`. An agent of 0.4.0 gives it the user's own home. After the next upgrade `KeepsHome` records that one, and `findAccountHome` wins without a word, although both have files.
- Fix: until the upgrade is finished, give a `run.user` whose file states no home the user's own home. In `findDataHome`, return `errTwoFolders` if both are in use. By reading, agents without root have the same gap.
- Runs: shows in 3 of 3 (1 as a draft); the control passed 1 of 1.

### OU7. A container starts empty when the disk of its `:rw` mount is missing
- Class: L (it serves without its data, and what it confirms is hidden when the disk returns)
- Needs: one fault (a boot without the data disk). The write needs a mount point that the program may write to, which the script has. The empty start does not.
- Promise: STORAGE.md counts a `:rw` mount as data, and says "A host never starts a program on an empty folder by mistake". The sentence after it, and D104, name only data folders and homes, and no page states this limit. It is HO1 for mounts.
- Cause: `host/volume/volume.go`, `Find`, checks `run.data` and the home. `supervisor/oci/mounts.go`, `bindAt`, mounts whatever is at the path. The host counts as healthy.
- Fix: record each `:rw` mount that is a folder in `Find`, and apply `lackOf` to it, without the hand-over.
- Runs: shows in 2 of 2; the control (the same folder as `run.data`) passed 1 of 1.

### OU1. A folder name in Latin-1 keeps a database down for good after a change of user, or a restore of its files
- Class: H
- Needs: plain use (any folder in `$DATA` whose name is not UTF-8)
- Promise: STORAGE.md, "the host hands the data folder ... to the new user" (D191) and "Files that root owns are handed to the program's user"; B10.
- Cause: `host/supervisor/data.go`, `changeOwner`, walks `root.FS()`, which refuses such a path. The old program has been stopped by then. The mark `.fleetwave-hand-over` stays, and `undoHandOver` fails on the same walk, so the old release cannot start either.
- A second cause hides the first (inferred from the code and the symptom): the error has the raw name, `supervisor.go` stores it in `Program.Why`, and a protobuf string must be UTF-8. The supervisor sends no more states, and is killed every 10 s. `status` says "the supervisor does not answer", and no log has the error.
- Same mistake elsewhere (by reading): `WhyUnchecked` and `DataVersion.Failure` take errors unchecked too, such as a health check's redirect with raw bytes in its query.
- Fix: walk with `root.OpenFile` and `Readdirnames`, as `handOverRestored` does. Pass every text of a state through `strings.ToValidUTF8`.
- Runs: shows in 5 of 5 (CASE=restore in 1, and 2 as drafts); the control passed 2 of 2.

### OU6. A dead node answers through the one that has its address
- Class: W
- Needs: one fault (a node dies, and its address is used again before it is retired)
- Promise: RUNBOOK.md, "If a host cannot be asked, the command names it ... and exits with 1" (D117), and PRODUCTION.md, "`controllers` shows which controllers vote". `logs program` prints the new host's lines under the dead one's name, and exits with 0. With CASE=controller, `controllers` says that the dead voter "follows", and `doctor` finds nothing.
- Cause: `wire.HTTPClient` checks only the peer's role, while `wire.Dial` checks its name too. It is used by `client.Pinned`, `cli/logsearch.go` and `cli/programlogs.go`.
- Same mistake elsewhere (by reading): `goalcall` (so `keep` counts a dead host or relay as having answered), the relays' `events`, the dashboard's logs, and the target of `restore` and `overrule`.
- Fix: pass the wanted node's name with each such call, and compare it with the certificate.
- Runs: shows in 4 of 4 (CASE=controller in 2); the control passed 2 of 2.

### OU2. A restore ends the drain of a host that has got a new key
- Class: W (programs start in the middle of a repair)
- Needs: several faults (a restore, after a drained host has enrolled again). A random load found it.
- Promise: SHARDS.md, `keep` "leaves hosts drained or serving as they are" (D176). Unlike in OT3, the backup has both the host and the order, and the host is up.
- Cause: `members/forgottenhosts.go`, `ForgottenHost`, builds the record from the certificate, and copies the exclusion but not `Drain`. `changeServiceAndDrains` sees no difference between the record and the goal, and so makes up no order. By reading, a drain that is ordered after the restore, while such a host is off, is dropped on its return too.
- Fix: copy `old.GetDrain()`, as `enrol` does. The fix of OT3 (derive the order from the services) would mend the first case too.
- Runs: shows in 2 of 2, and once in the load; the control passed 1 of 1.

### OU10. Settings that were rolled back go out again if the file is applied before `keep`
- Class: W
- Needs: several faults (a restore, and then the manual's steps 1 and 2 as written). A random load found it.
- Promise: SETTINGS.md, "Rejected settings stay out even if you apply the same file again" (D92). PRODUCTION.md says to apply the files again, and to run `keep --thaw`. The bad settings then reach every host, even if the backup itself has their rejection. `apply` prints a caution in that case, and none if the backup is older (CASE=since). The same happens after `set` and `rollback`, with the file that `config` prints.
- Cause: `track/settings.go`, `IsRejected`, is false whenever `Loss` is set, so `applySettings` queues the file as a new change. That test looks deliberate, since a `--retry` may have been lost. `KeepSettings` then keeps every change from after the loss, without comparing it with a rejected one.
- Fix: in `KeepSettings`, reject a change from after the loss that has no `--retry` and repeats one which `keep` finds to be rejected. For CASE=since the goal must carry a digest of the last rejected file. Or leave a service frozen under `--thaw` if its file would change what hosts run.
- Runs: shows in 3 of 3 (CASE=since in 1), and twice in the load; the control passed 1 of 1.

### OU5. After a restore, `rollback --each` rolls back and bars sound shards
- Class: W
- Needs: several faults (a restore, and nothing else)
- Promise: DATA.md, "`rollback --each` undoes the last shipment in the shards that have it, and leaves the others alone" (D79).
- Cause: `restore/adoption.go`, `lostRollout`, leaves `BegunFleetMs` at zero. `cli/family.go`, `whyNotUndone`, takes equal values for one shipment. So every shard that has had any ship since the backup goes back, and is barred. By reading, the "last" one is whichever `keep` took last. CL1 may have the same zero.
- Fix: put a shipment's id in the release, so that goals carry it. Refuse `--each` if the target has none.
- Runs: shows in 2 of 2; the control passed 1 of 1.

### OU3. `keys recovery FILE --key K` keeps the stolen recovery key
- Class: S
- Needs: plain use (a script that gives a new `--key`, and the same file as last time)
- Promise: PRODUCTION.md, "`fleetwave keys recovery FILE` makes a new recovery key" (D131). It exits with 0, and the former key still allows a restore. With CASE=older, a key that had been replaced becomes the fleet's again. Without `--key` the same command is refused.
- Cause: `cli/recoverykey.go`, `recoveryKeyToSet`, takes any `--key` for a repeat, and sends the key that is in the file.
- Fix: write the order's key into the file, and reuse the file only for that order.
- Runs: shows in 3 of 3 (CASE=older in 1, and 1 as a draft); the control passed 1 of 1.

## What held

- **Operator's work under client load** (3 runs; two of ten minutes, and one that ended at OU2 after three). Random ships, rollbacks, secrets, pins, drains, restarts, rotations, new stores, relays and controllers, lost disks, enrolments, agent upgrades and restores, with nodes killed or paused. None of about 10,700 confirmed writes was lost, no outcome changed, and hosts always came to serve what the model expected, except for OU2. Failed requests were judged outside faults, drains and reboots, and there were none. Each of the first two runs also reported an empty ledger before its first write, which was the checker's mistake. After OU2 the load no longer enrolled drained hosts again. It cut no node off.
- **A restore changes nothing on hosts** (6 runs, 53 restores, each after nine random orders; in 21 the relays and stores had restarted too). One restore showed OU10, and did so again when its seed was replayed. In the others, answers, process ids, labels and drains were the same after `keep --thaw`, and so were freezes in those 21. Process ids of `web` were not compared after its secret was set again, and drained hosts were not enrolled again.
- Once each: an agent's upgrade and rollback beside data that reloads in place, a pin, a drain and a running migration; a container with data from 0.4.0, forwards and back; a restore during a restart, during a tryout, and after new `readers`; `dns` through `keys retire`; certificates after 400 days; a pin and a gate after 18 further builds, with every store's and host's disk emptied; retiring a host that is pinned, in its turn, or running a migration; a backup after a change of logins and webhooks. A search of the sources found no metric of 0.4.0 gone.

## Leads

- Seen: after `rollback fleetwave-agent` the service is not frozen, although the runbook and `upgrade --help` say that it is.
- Seen: 60 s after such a rollback to 0.4.0, `hosts show` still named 0.5.0-dev, which in one look was the supervisor of a healthy program.
- Seen: a controller's folder from before `keys retire` cannot restore without `--stores-down`, and the refusal says that the stores gave no answer, although they are up.
- Seen three times: after a restore, a plain `rollback --dry-run` is no longer refused within two minutes of an earlier rollback.
- By reading: `keep` of one service ends a host's drain for all, if that service's goal lacks the host (undrain, relabel, drain again). A drain in the backup that was called off before its turn comes back.
- By reading: a new supervisor empties the service's `/tmp` at its first lone start (`hasLaunched`), so also after an agent's upgrade.
- By reading: a rollout that was running in the backup, and succeeded over 128 rollouts before the restore, is recorded as rolled back.
- Not tried: agents without root, S3 buckets, full stores, sessions and waiting webhooks across the upgrade, the package under systemd, and partitions.

The two loads were rough scripts, and are not in the repository.
