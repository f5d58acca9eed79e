# OP61. A change of user left the home's files behind

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A file gained or lost a `run.user`. The program started on an empty home, and the rollout succeeded.

**Cause.** Nothing compared a release's home with its predecessor's.

**Fix.** Before a release's first start, the host looks into the home of the good release that it started last, if that is another. If it shows a store, nothing is stopped or started, and `status` says what to do. Logs and tools' files do not count. Moving the files was rejected: a machine's user may have others in its home, and a rollback would have to move them back.

**Cost.** A service that keeps nothing, but has a stray file in its home, needs one command on each host to change its user.

**Test.** `TestNoProgramLeavesTheFilesOfAHomeBehind` in internal/host/volume, and the tester's script in both cases.
