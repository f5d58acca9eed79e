# H4. Hosts that knew that the fault was their own got a sound build barred

## How it showed

Hosts were out of process ids, or their disks filled between two waves. Neither build could start there, and the hosts said why. The new build was barred.

## Cause

A host had two answers to whether the stable build still starts. When it could not find out, it said that the build starts, so as not to signal an
incident. That made it an accuser.

## Fix

There is a third answer, `FALLBACK_UNKNOWN`, which is reported as `KIND_CANNOT_TELL`. A host gives it if the fallback ran and failed for a reason of the
host's, if it could not be started six times in a row, or if it is missing or damaged. The leader counts such a host neither as an accuser nor as a sign of an
incident. If the rollout cannot succeed, it ends as stalled as soon as the failed hosts have all answered.

## Cost

By reasoning: a build that itself fills the disk, so that the stable build cannot start either, is rolled back and not barred. A relay of version 0.1.0 drops the new
fact, and the rollout then ends as stalled a minute and a `start_timeout` later. An agent of that version still gives the old answer.

## Tests

`rollout.TestHostsThatCannotTellGetNoBuildBarredAndShowNoIncident`, and `reconcile/testdata/fallback-check.txt`, whose case "trouble of the host's own"
asserted the bug. It now expects `cannot_tell`, and has a third kind of trouble.

## Attacked

The reproduction was run again, and the changed transcript was read: it is as strict.
On real processes, two of three hosts ran out of inodes between two waves. That was taken for an incident, nothing was barred, and the same build succeeded after the repair.
