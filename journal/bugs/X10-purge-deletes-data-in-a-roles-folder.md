# X10. A purge deletes an absolute `run.data` that is inside a role's folder

The rest is now K7. At the time it was partly fixed: see "What is left". It is what [X-purge](X-purge-deletes-programs-files.md) had left.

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

## Folders without a link

Version 0.1.0 made no links, so a folder of one of the host's own users, such as root, was still deleted. The agent could have made links from its goals, but would have missed the data of a service that has left the host.

The script now knows every path that a role makes, at every depth, and deletes no other. In `/etc/fleetwave` those are the roles' settings, editors' copies of them, and the dashboard's certificate and key.
A name such as `supervisor.log` counts only in a folder that has an agent's `memory.a` or `memory.b`. Keys and secrets need no such mark.

The files of a build and of a builder's workspace have any names. The script deletes them only where each `run.data` among them must have a link: if the machine had no folder of an agent, a store or a builder
when this version was installed. `postinst` records that as the folder `/var/lib/fleetwave/all-recorded`, so a record that is lost makes a purge keep more. Otherwise the purge leaves them, and says so.

## What is left

An agent of 0.1.0 that is not the package's can put a `run.data` inside a build or a workspace that was made after this version's installation, and leaves no trace (`knownbugs/run X10`).
Such a folder cannot be told from one that a build has made, as in a builder's `home`. So no script can spare it and still delete the builds and checkouts, as the guide promises.
To keep them all would not save the data either, since the running roles delete them in their ordinary work. A host of this version refuses such a path.

## Cost

A purge leaves what an operator has put in a role's folder, such as a `--bucket`. That includes the operator's own keys in `/etc/fleetwave`, of which it warns.
On a host, a store or a builder of 0.1.0 it leaves the builds' files, and any checkouts, for the operator to delete. A role that gains a file must have it added to the script.
The links stay for as long as their folders do. A role whose whole `--data` is a service's `run.data` is not cleaned up.

A service whose path is refused does not start until its data has been moved, even if that clean-up is seldom made, as of `memory` without `--build-memory`. The lock file of a role that has left
the machine still counts, and the error names it. A new folder is not made if its link cannot be.

## Tests

`deploy.TestAPurgeDeletesOnlyWhatFleetwaveMakes`, `deploy.TestARecordOfAKeptFolderMakesAPurgeDeleteNothingMore`, `supervisor.TestAPurgeSparesAnAbsoluteDataFolderAmongFleetwavesOwn`
and `supervisor.TestADataFolderIsRefusedWhereARoleWouldDeleteIt`. The last step of `TestThePackageUnderARealSystemd` shows that a real agent and relay leave nothing.

`deploy.TestAPurgeDeletesNoDataThatAHostOfTheFirstVersionHasLeft` puts a program's files in each of Fleetwave's folders, and replaces the reproduction. `deploy.TestAPurgeLeavesNothingOfTheRolesOfTheFirstVersion` purges the real files of
four roles. See also `deploy.TestAPurgeStaysCarefulAfterItHasEmptiedTheAgentsFolder`. Three older tests had made-up names for Fleetwave's files, such as `builds/1`, and now have real ones.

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

Somebody else attacked the list of paths, and mended three faults. Each has a test that failed before.

- **A store or a builder of 0.1.0 was not treated with care,** although an agent that was started by hand may have shared its machine. A `run.data` in a build or a workspace was deleted.
  Their folders now count as an agent's does (`deploy.TestAPurgeIsCarefulWithAnyRoleThatTheFirstVersionHasHad`).
- **A link that was made during the purge was followed.** The script listed paths, and deleted them later. A process of the store's user could turn a folder of a build into a link in between, and so have root
  delete any file. Each file is now deleted from inside its folder (`deploy.TestAPurgeFollowsNoLinkThatIsMadeWhileItRuns`). That starts a process for each folder: 10,000 took 28 s on a busy machine.
  By reading, such a process can still have an empty folder removed elsewhere, or a link that is named like a claim in `users`.
- **The mirrors of [A12](A12-one-bad-bit-takes-both-good-builds.md) were left,** and each is a whole copy of a build. Nor did a host refuse a mirror's folder as `run.data`. The older tests now have these names.

By reading what the roles write, the script knows the name of every key and secret. The three older tests are as strict as before about programs' files, and the three new ones fail with the former script.
`TestThePackageUnderARealSystemd` passes with the mends.

Another read these mends, and found nothing. Their two new tests pass without root, and on a busy core.
