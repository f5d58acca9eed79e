# CN160: a commit that was built already shipped past a new `verify`

**Found by** a tester (a model), in "connectors-4".

**How it showed.** An admin froze the service, added a check that refuses a waiting commit, and thawed. The commit shipped.

**Cause.** A new file sent only failed commits back to the builders.

**Fix.** A change of `build`, `verify` or `output` does so for every commit that has yet to set out, unless its build is barred.

**Cost.** Those builds. A rollout that is running goes on, and so does a release at a gate.

**Test.** `state.TestAWaitingCommitIsBuiltAgainUnderNewCommands`

## What the fix broke

A tester (a model) saw by reading that a hold no longer knew the forgotten build, which `ship --build` could then ship (TR110), and that a commit whose rollout was running kept its build after an abort (TR111). A commit now remembers its former builds, and is built again once that rollout has ended. The tests are beside the first.
