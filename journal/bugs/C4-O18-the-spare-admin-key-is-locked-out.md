# C4 = O18. The admin's key that is kept for emergencies did not work in one

## How it showed

The first admin's key file lay in a safe. After a rotation, or after a year, it could not order `restore` or `overrule`. Nor could a controller's
folder, and nobody can sign in without a leader. A host that had been off for a year was shut out too.

## Cause

An expired certificate could not renew at all, and one from retired keys only through a leader.

## Fix

A key on record may renew a certificate that has lapsed in either way. Revocations never end (C2), so expiry has nothing to add to them.
The member list names the admins' keys. A controller that knows of no leader renews those from the list, so it needs no log for that.
Commands renew a lapsed certificate before they call.

A command that is given a controller's folder as its identity makes itself an admin's certificate, in memory, with that controller's name and key.

## Cost

A stolen key that nobody revokes no longer runs out after a year. It never did if the thief used it. `MemberList.admins` is new, and each admin
that enrols sends every node a new member list.

## Tests

`cmd/fleetwave/testdata/spare-key.txtar`. `rehearsal.txtar` goes through the emergency procedures together, on a fleet that is 400 days old.

## Attacked

Read for holes, and none found: a lapsed certificate's signature is checked first, its key must be on record and not revoked, and a session's key never is on record.
Both reproductions were run again.
