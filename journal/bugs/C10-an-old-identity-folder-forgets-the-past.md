# C10. The identity folder that the guide says to keep undid revocations, and could cost every build

## How it showed

The folder from `fleet create` names no store. After a restore with it, an admin who had been revoked since the backup gave orders again, although
every store and relay held the revocation. Three empty controllers with such folders founded a new fleet, whose stores then deleted every build.

## Cause

The only sign of a past was the member list in the controller's own folder. Relays and stores had a newer one, and never offered it.

## Fix

A relay or a store puts its member list in its greeting. `controller/recovery.go` decides what to do with it.

- A booting controller adopts it. It then founds no fleet, and asks the stores for their marks. Founding and restoring wait up to 3 s for greetings.
- The leader of a restored log merges what only grows: revocations, servers, and the counts that end tokens and sessions. If the list is newer than
  its own, it first jumps to a later era (see C13). So a store that comes back after the restore still brings the revocations with it.
- The leader of a log that has never lost a durable entry, and yet does not know the server that greets it, was founded by mistake. It serves that
  server nothing, refuses orders, and says why. `overrule` lets it go on.

A2 has the store's own guard against deleting builds.

Controllers that no relay or store can reach cannot tell an old fleet from a new one. Until the first of those connects, they accept a key that was revoked.

## Cost

A fleet is founded up to 3 s later, and never later than its keys are old. Each greeting carries the member list. There are two new fields,
`Greeting.member_list` and `Command.merge_member_list`. A relay or store that runs 0.1.0 offers nothing.

## Tests

`restore-day-one.txtar` and `restore-before-the-stores.txtar`, in `cmd/fleetwave/testdata`.

## Attacked

It held with read-only identity folders. It broke in two ways for a fleet founded by mistake. After a few dozen orders its member list had the higher version,
and it served the old fleet. And once restarted with the old list, it overwrote the stores' marks. Versions no longer count here, and a leader marks no store that its log
cannot know (`State.Foreign`). `founded-by-mistake.txtar` has both.
On a very busy machine the wait for greetings made the guide's first command give up before there was a leader. A client that has never seen a leader's member list now waits four times as long,
if a controller answers it: `client.TestTheFirstCommandWaitsLongerForAFleetThatIsBeingFounded`. That made a refusal take 24 s, in a fleet of any age, for a founder whose folder is read-only or unused.
The controller must now say too, in a header, that it has never seen such a list: `client.TestAFounderIsRefusedPromptlyByAFleetThatHasLostItsMajority`.

A second attack broke that mend. After three restarts the mistaken log's term is above the old marks. If a bare majority of it then reboots, the old stores vouch for it,
its next term counted as having lost entries, and so `State.Foreign` was false: it took in the old member list and overwrote the marks.

The stores' word loses no durable entry, so it cannot explain an unknown server. Now only an operator's jump does. An operator's term begins at least an eighth into its era, and the stores'
at the start, so the leader can tell (`BeginTerm.by_stores`, `jumped_only_by_stores` in the state, both new). A mistaken log also issues no member list over the old fleet's.
And the stores do not vouch for a log of their mark's era that is shorter than the mark. Marks are unchanged, so those of 0.1.0 are protected too.
A longer mistaken log still fences the stores, which costs the real log one election when it returns. A log that jumped under 0.1.0 counts as one that an operator has vouched for.
The tests are `founded-by-mistake-and-rebooted.txtar` and `state.TestOnlyAnOperatorLetsALogTakeInAStoreThatItNeverKnew`.
Somebody else read this mend for a sound fleet that would wait for good, found none, and ran nothing. A restored log has an operator's term, a mark is of a committed entry, and a retired store stays known.
If the stores vouch for an overruled log before it has committed a command, the operator's word is lost, and may have to be given again.
A third attack broke it on real processes. Once the mistaken fleet had enrolled stores of the old names, an old store passed for its own, and lost its mark and its member list. A server is now known by its key, present or revoked.
The tests are `founded-by-mistake-with-the-same-names.txtar` and `state.TestAStoreIsKnownByItsKeyAndNotByItsName`.
Somebody else read that for a sound fleet that would wait, with stores that were retired or enrolled again and with a state of 0.1.0, and found none: a key that is replaced is revoked, and no revocation ends.
