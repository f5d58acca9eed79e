# CN160: a commit that was built already shipped past a new `verify`

**Found by** a tester (a model), in "connectors-4".

**How it showed.** An admin froze the service, added a check that refuses a waiting commit, and thawed. The commit shipped.

**Cause.** A new file sent only failed commits back to the builders.

**Fix.** A change of `build`, `verify` or `output` does so for every commit that has yet to set out, unless its build is barred.

**Cost.** Those builds. A rollout that is running goes on, and so does a release at a gate.

**Test.** `state.TestAWaitingCommitIsBuiltAgainUnderNewCommands`
