# X10. A purge deletes an absolute `run.data` that is inside a role's folder

Partly fixed: a folder of one of the host's own users, which only version 0.1.0 has used, can still be deleted. It is what [X-purge](X-purge-deletes-programs-files.md) had left.

## How it showed

By reading, and then with the package's script on a temporary folder. With `data: /var/lib/fleetwave/agent/db`, purging the package deletes the program's files.

## Cause

The script knows no service's settings. In a role's folder it spares only `volumes` and the programs' homes.

## Fix

The script deletes only the names that each role makes: its credentials, its marks and locks, and its own folders in `--data`. Everything else stays.

That still deleted a `run.data` inside one of those own folders, such as the agent's `services`, or in `/etc/fleetwave`. So before a supervisor makes such a folder, it puts a link to it
in `/var/lib/fleetwave/kept`, whatever the agent's `--data` is (`supervisor/keep.go`). The script spares each folder that is the same file as the target of such a link. It uses no path from a link,
so a false one could only make it keep more. A mark inside the folder would have been simpler, but some databases insist on an empty one.

By reading, running roles deleted such folders too: an upgrade of the agent removes every unknown folder in `agents`, and a builder every one in `services`. A host now refuses a path in any folder that
a role cleans up, and knows these by the roles' lock files and marks.

The script also spares any folder that belongs to a service's own user, which version 0.1.0 had too. No role makes such a folder in those that the script empties.

## What is left

Version 0.1.0 made no links, and its supervisors outlive an upgrade of the package. If `run.user` names a user of the host, such as root, the folder is safe only once a supervisor of this version has
started a program with it, or has refused to, and the disk has taken the link.

Two other fixes were weighed, and not built. The agent could make the links from its goals, which would still miss the data of a service that has left the host. The script could know every name in the roles'
folders, at every depth. But a build's files and a builder's checkouts have any names, as do the operator's in `/etc/fleetwave`, and each name that it forgot would leave a file behind, perhaps with secrets.

## Cost

A purge leaves what an operator has put in a role's folder, such as a `--bucket`. A role that gains a file must have it added to the script.
The links stay for as long as their folders do. A role whose whole `--data` is a service's `run.data` is not cleaned up.

A service whose path is refused does not start until its data has been moved, even if that clean-up is seldom made, as of `memory` without `--build-memory`. The lock file of a role that has left
the machine still counts, and the error names it. A new folder is not made if its link cannot be.

## Tests

`deploy.TestAPurgeDeletesOnlyWhatFleetwaveMakes`, `deploy.TestARecordOfAKeptFolderMakesAPurgeDeleteNothingMore`, `supervisor.TestAPurgeSparesAnAbsoluteDataFolderAmongFleetwavesOwn`
and `supervisor.TestADataFolderIsRefusedWhereARoleWouldDeleteIt`. The last step of `TestThePackageUnderARealSystemd` shows that a real agent and relay leave nothing. What is left: `knownbugs/run X10`.

## Attacked

Two faults were found with the script on a temporary folder, and both are mended.

- **The fix followed links.** The user of a store, relay or controller owns its folder. With `identity` or `data` made a link, root deleted `*.pem`, or the whole of `logs`, wherever it led.
  Such a link is now removed and not followed, so an operator who has linked `data` to another disk must empty that by hand (`deploy.TestAPurgeFollowsNoLinkOutOfARolesFolder`).
- **A home was kept, but the claim on its user was deleted.** By reading, a new installation could then give that user and that home to another service whose name hashes alike. The claim now stays with the home.

By reading what each role writes, no key and none of its other files is missing from the script's names. `TestThePackageUnderARealSystemd` passes with both changes. No installation after a purge was run.

The links and the refusal came later. Somebody else found three faults in them, each with a test that failed, and mended them.

- **A disk that took no link stopped a service that had run before,** even one whose folder no purge deletes. A folder that exists now needs no link, and the next start tries again
  (`supervisor.TestAFolderThatIsInUseNeedsNoRecordForItsProgramToStart`).
- **Safe folders were refused,** such as `builds/db` and a store's `logs/db`, whose files neither role deletes. With a store in `/data`, the upgrade would have stopped a service in `/data/logs/web`.
- **`kept` could itself be a `run.data`.** Its program would then have owned every service's link, and a purge deleted its files. A host now refuses that path, and the script deletes only links there
  (`deploy.TestAPurgeDeletesNoFileAmongTheRecords`).

By reading, no link makes the script delete more, and an agent that is not root is not held up. A deployer who names a role's `identity` as `run.data` is refused, but the link makes a purge leave the keys there.
The rule about a service's own user (`deploy.TestAPurgeSparesAFolderOfAServicesOwnUserWithoutARecord`) came with that attack. A third person attacked it, and found nothing. Its test fails with the
script before, and passed 20 times on busy cores. By reading, the rule can only keep more, and it keeps no secret: a program's secret files and a container's layers, which have such owners, are in memory.
