# H2 = F3. A host whose disk took no writes stayed on a rolled-back build, and restarted nothing

## How it showed

A host's disk became read-only, as ext4 makes it after an error, or its syncs hung. The host went on serving a withdrawn build, although it
held the good one. A program that crashed there was never started again, and an agent that was restarted there exited.

## Cause

The host acted on no goal that it had not saved. That protects only a start without a permit after a reboot, and refusing to act does not make the
goal on the disk any newer. Besides, a start and the opening of the cache set modes and owners that were right already, and a new agent took a
build for whole only after it had synced it.

## Fix

- Once a save has failed or has taken 3 s, the host goes on without it (`reconcile/disk.go`). It starts any good release, and a candidate only if
  the goal on the disk assigns that too. `hosts` gives the reason, also for a disk that hangs.
- What could not be saved is kept in `/run`, so that the next agent knows it. So is a goal or a failure that comes while a save hangs. That copy goes once
  its goal has been saved.
- Starting a program and opening the data folder write nothing that is already so. The program's log drops output while a write to it hangs.
- A host, but not a store, uses a build that it finds and hashes even if the disk cannot sync it.

What is left is P4's own exception. A host that reboots while cut off knows only what is on its disk.

## Cost

By reasoning: a host whose save merely takes over 3 s acts before it has ended, and forgets that goal if the power fails just then. A new agent syncs
one more folder for each build. `HostMemory` has a new field, `unsaved`, which is never written to the disk.

## Tests

`reconcile/testdata/unwritable-disk.txt`, `agent.TestAHostWhoseDiskTakesNoWritesRollsBackAndRestartsItsProgram`,
`cache.TestOnlyAHostUsesWhatItFindsOnADiskThatCannotSync` and `supervisor.TestALogOnADiskThatHangsHoldsNoProgramUp`. In `blocked.txt`, a host that
cannot save a goal with a stable release is no longer `blocked`, since it does start that. The case with a candidate is in the new transcript.

## Attacked

On real processes and a read-only folder, rollbacks held with `--build-memory`, under stop-first, and after a killed supervisor, a restarted agent or a drain. Containers were only read.
A goal that came while a save hung was not left for the next agent. That is mended (`agent.TestAGoalThatComesWhileASaveHangsIsLeftForTheNextAgent`).
The copy in `/run` had also blinded `agent.TestMemorySurvivesPowerCuts`, whose cuts now remove it. The change of `blocked.txt` was read.
On a frozen ext4, a real agent obeyed a rollback and restarted a killed program. But failures that came while a save hung were not left for the next agent, which went back
to a candidate that the host had given up on. That is mended (`reconcile/testdata/hung-disk.txt`). The change to the test of power cuts was read, and makes it stricter.
Another reader saw `hung-disk.txt` fail without its mend, and reran the reproduction.
