# C6. After a restore, relays and hosts kept labels that the controllers had forgotten

## How it showed

A host was given other labels after the backup. After the restore the controllers counted it for its old service, of which it never heard, so that
service's rollouts ran to their deadlines.

## Cause

The leader sent the whole directory again, but a relay keeps the entry with the higher version, which was the lost one.

## Fix

`State.ForRelay` sends each entry that is older than the last jump with a version just below that jump, and so above every lost one. The relay then
sees that the host's certificate has other labels, and tells it to renew. This works with the relays of 0.1.0 too.

A host that got a new key after the backup must still enrol again, as CONTROLLERS.md says.

## Cost

After a jump each relay lays out its swarms once more, and the leader copies each entry that it sends. This is by reasoning.

## Tests

`cmd/fleetwave/testdata/restore-labels.txtar`.

## Attacked

The reproduction was run again. A service that was created after the backup runs on, and stops when its file is applied again. CONTROLLERS.md now says so.
