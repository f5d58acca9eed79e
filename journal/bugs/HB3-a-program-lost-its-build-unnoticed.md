# HB3: A program whose build was deleted counted as healthy

**Found by** a tester (a model) of hosts.

**How it showed.** After `/dev/shm` had been cleared, a program that ran from there failed the clients that needed its files, and passed its checks.

**Cause.** Supervisors watched only the agent's data folder.

**Fix.** Every 5 s a supervisor looks for one file of each program's build, and of its data, in the folder that the program was given. If that has gone, the program has failed through its host, and is replaced.

**Cost.** One open folder and one `stat` for each build. The deletion of other files alone is still found only at the next start.

**Test.** `TestAProgramWhoseBuildIsDeletedHasFailedThroughItsHost`, and the script.
