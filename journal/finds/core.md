# The core under faults, at a4cc6e51

## M23. A restore or empty disks make two fleets, and a restore revives a used token and forgets a host

- Lost data, and security. Four scripts. It takes a `restore` in a partition; or the first identity folders with empty disks; or a restore from a backup.
- Restore a controller that is only cut off. Or start three empty ones while relays and stores are down. Or use an admin's token after the backup, restore, and use it again. Or enrol a host after the backup, restore, and revoke it.
- Expected: one fleet, one use, and a host that is shut out. Got: two leaders confirm orders and give two goals, and the restored side's orders are lost when the network heals. A new fleet confirms an `apply` that is lost. The token makes a second admin. `hosts revoke` knows no such host, which goes on getting new builds.
- Breaks B11, B28, B29, D48, D52. L16, L17 and W15 admit it.
- Cause: consensus/backup.go:127 asks only the controllers that answer, and durability.go:232 lets the old majority outrank the restore; boot.go:134; a restore keeps the backup's tokens, and shuts out no host that it has forgotten.

## Leads

These were only read.

- CO5 should need no new member: one of five is down, and another reboots and cannot be called.
- CO1 should also show if the stale controller knows the new one only as a learner, and `restore` may not cure it.
- CO15 should also follow an `overrule`. CO26 should also hold for a bare majority.
- A hung disk and `hosts label`: identity/identity.go saves the certificate before it is used, which should lead to CO9 with no partition.
- controller/handover.go prefers a second store to every relay but the first, so a leader may keep leading while most regions hear no rollback.
- The stores' catalogue is sent before it is durable, so a `delete` that is later lost may already have removed the builds.
