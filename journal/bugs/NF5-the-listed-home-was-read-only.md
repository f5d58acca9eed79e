# NF5: `home: data` did not help a program that ignores `$HOME`

**Found by** a tester (a model).

**How it showed.** A program with a `run.user` took its home from the list of users, as Java does. Its rollout succeeded, and every write failed.

**Cause.** The list named the user's own home, which is read-only.

**Fix.** A service from 0.4.0 has that very home as its data. For any other whose file states `data` or `scratch`, the program's view of `/etc/passwd` names the home that it has been given. To mount that over the user's home was rejected, since a data folder or the agent's own may lie in there.

**Cost.** A program that finds settings by that list, as `ssh` finds its keys, now looks in the stated home. For that reason the home that `stop-first` only implies is not listed. `user: root` keeps the machine's list.

**Test.** `TestTheListOfUsersHasTheHomeThatAFileStates`, and the script.
