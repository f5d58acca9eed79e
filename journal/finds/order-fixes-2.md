# The fixes to orders and the train, after 0.5.0

The tester was a model, and had about half an hour.

All need only plain use, on `fleetwave dev` with three hosts. Each showed at least twice (OD3, OD8 and OD9 in several forms), and each script's control passes.
Scripts: test/regressions/OD*.py. Logs are in this folder. Causes come from reading. Paths are under internal/control/track unless given.

## OD4 (W): a rollback of code makes a failing secret stable. NEW (13efac9f refuses the rollback); from the fix of TK13
A wrong secret is in a one-wave rollout, and its program takes 5 s to fail. `rollback --rollout BAD` exits 0. The wrong value is stable and SHIPPED, no verdict follows, `set --secret` prints
"has succeeded" and exits 0, and all hosts still serve the barred build after 60 s. Promises: B12/B13, D98, SETTINGS "exits with 3 if that is rejected".
Cause: rotations.go keepVersionsInFlight: `untried` has `&& !InLastWave(r)`. Fix: call a value untried unless some host has been healthy with it (the leader must put that into the command); have awaitVersion ask for a success.

## OD7 (W): a rollback of code gives a paused secret to every host at once. NEW (refused at 13efac9f); same fix
Promise: CHANGELOG "A pause ... lasts until somebody ends it"; SETTINGS "if its rollout ends while it is paused ... The secret then goes on after the thaw". SETTINGS also says "Hosts get the earlier code with the new value", so the two collide.
Cause: keepVersionsInFlight ignores PausedBy. Fix: treat a paused rotation that is not in its last wave as untried; awaitsThaw then holds it.

## OD1 (W): the rollback of a hotfix drops a later hotfix for good. 13efac9f too; another form of TK9
`rollback --to` before hotfixes H1 and H2. H2 is not displaced, the thaw passes, and commits ship without it. With a commit in place of H1, the same order keeps it open. Promise: HOTFIXES, "A rollback of something else".
Cause: rollback.go withdrawFault: `hotfixIsAtFault` skips KeepOpen for all hotfixes. Fix: leave out only HotfixIn(origin).

## OD2 (W): `ship` takes paused settings to every host. 13efac9f too; another form of TK2
Promise: a pause lasts. Cause: startRollout takes changesFor(), which has the paused rollout's changes, and then LetPassFreeze passes the freeze that keepPauseOf has just added.
(`ship` does print "with new settings".) Fix: leave out the changes that a paused rollout carries, or refuse and name abort and resume.

## OD8 (W): a paused hotfix reaches every host through its merge. 13efac9f too; another form of TK2
At the deadline, or with CASE=abort. Promise: RUNBOOK "a service that would try again is frozen". Cause: stopped.go keepPauseOf wants Release.Commit != "". Fix: HotfixCommit != "" too.

## OD6 (W): `rollback --secret` in flight sends the companion out alone. 13efac9f too; another form of LC1
Promise: SETTINGS "Secrets that went out together with it go back too, unless you add --only". All hosts end with the new user and the old password.
Cause: secretversions.go wentOutWith returns nothing unless stage 0's stable release has the version. Fix: take the running rotation's NewVersions too, and reject them.

## OD3 (P; the stage case is W): a waiting `set` is stopped by the end of the rollout before it. 13efac9f too; other forms of TK14
Promise: SETTINGS "goes out whatever becomes of that ... also passes the freeze that an abort brings". Default: frozen, `set --despite-freeze`, the advised abort: the FreezeID changes, and `set` waits on.
CASE=rollback: nothing calls letEditsPassFreeze (seen too when a paused rollout reaches its deadline). CASE=file: EditsOnFile is skipped. CASE=stage: the flag reaches only the first stage, and `set` exits 0.
Fix: carry an edit's right over every freeze that the end of its predecessor adds; remake it without the file; with stages, advise no abort and say where it has stopped.

## OD5 (W, small): `set --secret` says "Version 2 has succeeded" of a rejected version. 13efac9f exits 0 too (TK8); the message is new
Cause: operator/cli/set.go awaitVersion accepts any later version, and RejectedSecrets names only the newest. Fix: follow the command's own revision, or say that a later version has replaced it, and do not exit 0.

## OD9 (P, small): a new `source.output` never ships after `ship --commit OLDER` or `hotfix --end`. Another form of UW5; not run on 13efac9f
Promise: CHANGELOG "builds and rolls out the commit that hosts run, without a new commit"; `config` gives no note. Cause: not traced (probably the floor). Fix: at least config's note and a line in status.

## What held
`set` while held settings are rolling out is refused. `set --despite-freeze` after a paused deadline leaves the paused value behind. `set` after `rollback --to` wants --retry. A pin gets a secret and its rollback, and keeps its build.
A change of output: with a held commit, with an open hotfix (waits for the merge), there and back, to a failing folder, after a rollback, and rolled back itself. Depends-On through four reverts.

## Leads, and what was not tested
- `set --secret` exits 0 a few seconds before a pinned host has the value (seen once).
- Two waiting `set`s are joined, and a bad one takes the other with it (seen once; the second exits 3).
- A change of output takes held settings out on the same commit, and retries a commit whose build a verdict has barred (each seen once; perhaps meant).
- Read only: a hotfix that is displaced by a rollback of settings is barred, so "order it again" may be refused.
- Not run: tryouts, restarts, pins of several operators, K6, UW15, ports, the horizon (LM1, TN1), published builds (LM2), canary rounds, unattended reverts, chains, and any load with node faults.
