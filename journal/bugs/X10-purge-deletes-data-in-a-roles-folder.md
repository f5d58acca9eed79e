# X10. A purge deletes an absolute `run.data` that is inside a role's folder

Partly fixed. It is what [X-purge](X-purge-deletes-programs-files.md) has left.

## How it showed

By reading, and then with the package's script on a temporary folder. With `data: /var/lib/fleetwave/agent/db`, purging the package deletes the program's files.

## Cause

The script knows no service's settings. In a role's folder it spares only `volumes` and the programs' homes.

## Fix

The script deletes only the names that each role makes: its credentials, its marks and locks, and its own folders in `--data`. Everything else stays.

A `run.data` inside one of those own folders, such as the agent's `services` or a controller's `raft`, is still deleted. That is left to try: the agent could record
each absolute path for the script to spare, or a host could refuse such a path, which would stop a service that has one now.

## Cost

A purge leaves what an operator has put in a role's folder, such as a `--bucket`. A role that gains a file must have it added to the script.

## Tests

`deploy.TestAPurgeDeletesOnlyWhatFleetwaveMakes`. The last step of `TestThePackageUnderARealSystemd` shows that a real agent and relay leave nothing. What is left: `knownbugs/run X10`.

## Attacked

Two faults were found with the script on a temporary folder, and both are mended.

- **The fix followed links.** The user of a store, relay or controller owns its folder. With `identity` or `data` made a link, root deleted `*.pem`, or the whole of `logs`, wherever it led.
  Such a link is now removed and not followed, so an operator who has linked `data` to another disk must empty that by hand (`deploy.TestAPurgeFollowsNoLinkOutOfARolesFolder`).
- **A home was kept, but the claim on its user was deleted.** By reading, a new installation could then give that user and that home to another service whose name hashes alike. The claim now stays with the home.

By reading what each role writes, no key and none of its other files is missing from the script's names. `TestThePackageUnderARealSystemd` passes with both changes. No installation after a purge was run.
