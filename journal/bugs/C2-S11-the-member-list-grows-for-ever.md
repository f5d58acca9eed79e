# C2 = S11. The member list grew with every host that left, until no leader could begin and no host could connect

## How it showed

With 62,000 revoked keys, a leader that the stores had vouched for never began its term, and nor did any later one. Nothing was logged.
With 247,000, no host could read its relay's messages. Reinstalling half of Corvane's servers once reaches the first figure.

## Cause

Each revocation added a key of 32 bytes to the member list, for good. After a jump of the term, the first command carried that whole list,
and a command could have 2 MiB.

## Fix

Every key has a serial, which is in its certificate, and the member list has a bitmap of the revoked serials. A host's first key goes by the
host's number, so the certificates that 0.1.0 issued to hosts are covered. Only controllers, and the servers and operators that 0.1.0 enrolled, have
no serial. Their keys, and those that 0.1.0 had already revoked, stay listed by value.

The obvious fix, to drop a key once its certificate has expired or its root is retired, is wrong. A backup from before the revocation has the key on
record, and a key on record can renew. So a revocation must never leave the list, and has to be small instead.

A term's first command carries the member list only if that is newer than the state's, which is after a restore. The log takes a command as large
as any list that can reach a controller. One entry keeps the recovery atomic: with several, a change of leader between them would forget that entries
had been lost. A command that is too large all the same is logged.

## Cost

- With 1,000,000 hosts gone, every second one of 2,000,000, the list has 272 KB where it had 34 MB. That is the worst order for a bitmap.
  Applying one departure then took about half a millisecond.
- A node that runs 0.1.0 reads only the keys that are listed by value: the last 512 departures of hosts, and the last 10,000 other revocations.
  Until it is upgraded, it would let in a host that left before those. The controllers, which are upgraded first, would not.
- New fields: `Node.key_serial`, `MemberList.revoked_serials`, `Snapshot.key_records`, and `key=` in certificates. The state keeps each revoked key once more.

## Tests

`state.TestTheMemberListStaysSmallAndForgetsNoRevocation`, which also restores a backup from before all the revocations, and takes `-departures 1000000`;
`state.TestATermCanBeginWithTheLongestListOfKeys`; `identity.TestACertificateIsRevokedByItsKeysSerial`; and, on real processes,
`cmd/fleetwave/testdata/restore-many-revocations.txtar`.

## Attacked

The first reproduction could no longer reach its fault, because a restarted process vouched for itself from `/dev/shm`. Every user can write there, so that folder is no longer
used. Where `/run` is in memory it still cannot, so `restore-many-revocations.txtar` now goes on to a restart on the stores' word. Revocations by 0.1.0 and after an upgrade
outlasted a restore of a backup from 0.1.0. The changes to `identity_test.go` were read: they only follow a renaming.
