# A2. Half a minute after a restore, the stores deleted the build that the fleet ran

## How it showed

Ship, take a backup, ship eleven more builds, and restore. After 30 s both stores had deleted all eleven, and the backup's own build had
been collected long before. Controllers that founded a fleet afresh with the old keys had the same effect, if the stores had restarted too (the stores' half of C10).

## Cause

A store took "not in the catalogue" for "the controllers have dropped it". Its only guard, the highest version that it had seen, was in
memory, and a restore raises the version anyway.

## Fix

Only controllers that have known a build can have it deleted. The state names its *history*, anew at the founding and whenever entries
may have been lost, and the catalogue carries that name. A store keeps the last name and version in `fleetwave-catalogue.json`, beside its builds. If a catalogue has another name or a
lower version, every build that the store had not already seen dropped counts as forgotten. That is saved too, and a store that loses the file keeps more, not less.

A store reports its forgotten builds with their services, which it remembers from the catalogue, and which a build's signature now names. The leader takes them back, and keeps
them for a week, 500 at most for each service. What is never taken back goes after the store has run for 30 days.
`status` and `doctor` name a stable build that no store has, as the backup's often is.

Comparing versions alone was the wrong guess: a new fleet's version overtakes the old one's in the end.

## Cost

New fields in the snapshot, the catalogue, the inventory and the signature, and one new command. A store syncs a small file once a second at most.
After any election that may have lost entries, a store that was away keeps what it then had for a week longer. All by reasoning.

## Tests

`store.TestRetention`, `rollout.TestTheStatusNamesAStableBuildThatNoStoreHas`, `store.TestAStoreKeepsWhatTheControllersLostWhileItWasDown` and `rollout.TestABuildThatWasLostInARestoreIsTakenBackForAWeek`.
The case "until that leader has caught up" of `TestRetention` expected a build to be deleted for a leader that had never known it. Two cases replace it.

## Attacked

Three things broke and were mended. A store whose bucket folder was not mounted during the restore deleted the builds once it was, because the file was in `--data` (`store.TestARestoreIsNoticedByABucketThatWasNotMounted`).
A build that 0.1.0 had registered was not taken back, and one of two services only for the first (`store.TestAStoreOffersAForgottenBuildToEveryServiceThatListedIt`).
A stolen store's 500 invented builds kept the true ones out even after its revocation (`rollout.TestBuildsThatAStolenStoreMadeUpMakeWayOnceItIsRevoked`). The change to `TestRetention` was read: it deletes less, and still shows a deletion.
