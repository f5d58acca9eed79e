# HB9: A rollback of the agent restarted sound programs

**Found by** a tester (a model), on real processes.

**How it showed.** After `rollback fleetwave-agent` to 0.4.0, a health command that looks in `/tmp` failed, and the program was replaced.

**Cause.** The older supervisor does not know the program's own `/tmp`, and runs the command on the machine's.

**Fix.** While the installed package is older than 0.5.0, a program with a health command shares the machine's folders, as it did under that version. A service that has had its own keeps them.
The newer supervisor cannot refuse to hand the program over, since the older agent kills one that does not.

**Cost.** Such a service gets its own folders only at its first start after the package has been installed and the agent has restarted. A health command that reads `run.reads` data still fails under 0.4.0.

**Test.** `TestAHealthCommandsProgramSharesTheMachinesFoldersWhileAnOlderAgentMayReturn`.
