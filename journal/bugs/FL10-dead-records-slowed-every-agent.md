# FL10. Dead supervisors' records piled up, and slowed every agent

**Found by** a run of CI on a machine that had run tests for hours.

**How it showed.** `TestAnAgentWithAnotherDataFolderStopsTheProgramsOfTheFormer` and `TestEachAgentWaitsForTheFormerFoldersProgramToSave` timed out at 30 s under the race detector.

**Cause.** A supervisor that is killed leaves its record in `fleetwave-supervisors-UID`. If its data folder was then deleted, only a reboot removed that. The machine had 1,862 such records. To find the programs of one folder, an agent decoded every record in full. After a change of `--data` it did so eleven times, since it drained the former folder once for each of its three links.

**Fix.**

- A search decodes only a record's first two fields, which every release has written first.
- The former folder is drained once.
- A starting agent removes, in the background, each record that is an hour old and has no supervisor, no service's folder and no process. A process counts if the record leads to it, or if it bears the folder's mark. An agent in a PID namespace removes nothing, since it cannot see every process.

Each of the two tests, with `-race`, on a private `/dev/shm`:

| | Empty | With a copy of those records |
|---|---|---|
| Before | 0.6 to 0.8 s | 26 to 32 s |
| Decoding two fields | | 3.5 to 4.8 s, and once 15 s at a load average near 500 |
| Also draining once | | 2.6 to 3.3 s |

**Rejected.** Recording the PID namespace, and removing only records of one's own: most dead records came from namespaces that had ended, and would have stayed. Judging by process numbers alone: a program in another namespace would seem dead.

**Cost.** An agent that finds a record older than an hour reads each process's limits once, in the background. `supervisor.log` goes with a dead record.

**Test.** `TestOnlyRecordsThatNothingNeedsAreRemoved` and `TestASearchReadsOnlyTheBeginningOfEachRecord` in internal/host/supervisor.
