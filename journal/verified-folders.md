# Only a verification gives a folder

**The problem.** The cache said "call Verify first" of a build's folder, and nothing enforced that. A start verified the program's build, and handed out the folders of its data unread. That was HB1, HB2 and HB8.

**The rule.** The agent's `Payload.Verify` returns the folder, and the agent has no other way to learn it. A program's machine verifies all of its data before a start, before it stops a predecessor, and before a switch in place.

**How several builds share one start.** A verification is good for 2 s, and the builds of one start may take very different times.

| Option | Result |
|---|---|
| Each must be at most 2 s old. | Two large builds that end at different times would be read by turns for ever. |
| All side by side, and good until 2 s after the last. | A small program beside 10 GB of data would be hashed long before its start, which weakens P2. |
| The data side by side, and then the program. | Chosen. The program is as fresh as before, and the data is older by the time that the program takes to read. |

New data has just been verified by its own service's machine. A reader uses that verification, so a rollout or a rollback of data still reads it once.

**What it costs.** A rollout, a rollback or a restart of the code now reads the program's data too, and each does so equally. A `stop-first` service verifies before the stop and again before the start, as it does its own build, so its pause grows by one reading of the data. None of this has been timed.

**Builds in memory are off by default.** They had brought five bugs to hosts whose operators had asked for nothing. The default costs what 0.4.0 cost: every build is written to the disk, and read before each start.
The lab passes `--build-memory auto`, so its figures stay comparable, and its faults still reach that code. No figure has been taken for the new default.
