# The fixes to restores, old disks and single runs, after 0.5.0

The tester was a model, and had about half an hour.

## RS1 (W): a migration that is amended while its host fetches it runs twice
- Needs: plain use. A force push is accepted after the rollout has begun and before the run is permitted (large build, slow or paused host). The build has its commit's id in it.
- Promise: ORDER.md "Nothing runs twice"; it asks about the commits of a force push that took away a migration that has run.
- Cause: `doubtAbout` (branch/rundoubts.go) is evaluated once, when the new commit is reported. `mayHaveRun` is false for the dropped commit, which has no permit yet. Nothing ends its rollout, and `permitRun` (track/once.go) does not look at `Dropped`. So the dropped commit runs after `accept`, and its successor has no doubt. A migration that the push only removes runs too (played once).
- 13efac9f: has it too (U14's fix is incomplete).
- Fix: refuse the permit for a commit that is off the branch, and end its rollout without a run.

## RS2 (W, new since 13efac9f): after a change of source.paths, code ships ahead of its migration
- Needs: plain use. A folder is added to the paths of a `run.once` service while a later service has not yet shipped the ignored commits (frozen, or slow).
- Promise: ORDER.md "A commit reaches none of a service's hosts until every earlier service has shipped it, or ignores it because it is outside `paths`", and "Later commits wait too".
- Cause: SD3's fix. `doubtIgnoredHead` un-ignores only the head, so the commit that has the migration, and those up to the head, stay ignored and count as live. CASE=amend: a force push replaces that head, SD12's fix has the builder ignore its successor, and then nothing waits: web ships while `status` says that schema's commits wait "also in the services after it".
- 13efac9f: does not have it (there the migration ran first, though SD3 showed).
- Fix: commits that the head stands for must not count as live until it is; and when a commit with RUN_DOUBT_NEW_PATHS is dropped, hand the doubt to the new head, ignored or not.

## RS3 (L, within M44's precondition): an order before the relays are back hides a lost rollback for good
- Needs: controllers and stores on disks from before a rollback; relays that keep their goals but are out of reach for a moment; one order that changes the service's goal meanwhile (`freeze`). After `thaw` all hosts start the barred build, and `doctor` says nothing of a loss.
- Promise: P10's limit, "They notice the loss as soon as a relay shows them a newer goal"; M44's journal page, "A relay that has the goal now always makes the leader notice".
- Cause (by reading): `adoptGoal` (relay) and `weighGoal` compare only epochs, and the old log's next goal has a later term's epoch. I did not find out why hosts move only at the thaw.
- 13efac9f: has it too (CR14's fix is incomplete).
- Fix: a relay shows each new leader the goal that it had when that term began, whatever the order of the epochs, before it adopts a newer one. The leader compares it with the service's epoch at the start of its term. A change of leader in between needs that epoch in the log.

## What held (each played once)
- run.once: no second run after a change of source.output, build or branch; a failed first commit that is amended still holds later services; a service made after the backup over a deleted one waits for `resolve`.
- No overlap of runs after abort with amend, after delete with apply, or through a restore.
- Between restore and keep: a freeze stands, a drain is refused, and labels for a silent host stand.
- `keep` and `keep --recorded` bring no old secret back, at gates or in a later rollback, ship or apply.
- Upgrade of the servers from 0.5.0 with a pin, a drain and held settings, and then a restore of 0.5.0's backup.
- Old disks: a lost rollback is noticed if no order comes first; a lost new service waits for `keep` once its file is applied. Disks from before a restore wait, and `restore` ends that.

## Small things, not filed
- With disks from before a restore, one `overrule` gave no leader in 12 s; a second controller needed its own.
- After a plain `keep` that follows a lost secret's rollout, the build is listed twice at its gate, and a plain `rollback` is refused (it names `--rollout`).
- A lost new service is not noticed until its file is applied again.

## Leads with no time
- Refusals for older nodes, and M23's partitions: read only. CR9, CR10 and CR12: read only.
- RS3 without an operator: an old log whose running rollout, or train, makes a goal before the relays connect.
- A run that 0.5.0 permitted has no OverByFleetMs after the upgrade, so the next may overlap it.
- LabelsSinceLoss is not cleared if the labels agree, so a second restore may prefer the record's stale keys.
- A store that was added after the controllers' disks were copied.
