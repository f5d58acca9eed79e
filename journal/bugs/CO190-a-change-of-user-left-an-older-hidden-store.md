# CO190. A change of user left an older hidden store behind

**Found by** a tester (a model) of the last fixes.

**How it showed.** A `stop-first` store under a `run.user` had its ledger in `~/.store`. Its host was upgraded from 0.3.0, or had its `--data` emptied. Before the next write the file named another user. The program started on an empty home, and the rollout succeeded.

**Cause.** The check of OP61 passed over hidden files from before the host first looked into the home. That mark is made at the upgrade, and is lost with `--data`. The next start then noted the ledger as part of the set-up.

**Fix.** If the former release is `stop-first`, such files count for a change of user, even if they are noted as set-up. Logs and a login's files still do not.

**What is left.** A file without `stop-first`. An older `.ledger` and an older `.gitconfig` look alike, so to count them always would refuse the change for many services that keep nothing. That was rejected, and knownbugs/CO190 shows the rest.

**Cost.** A `stop-first` service whose user has older hidden files needs one command on each host to change its user. Rollbacks are not checked, and so not held up.

**Test.** `TestAStopFirstProgramsOlderHiddenFilesMustFollowIt` in internal/host/volume, and the tester's script in both cases.
