# OU1: A folder name in Latin-1 kept a database down for good

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a change of user, neither release could start, and `status` blamed a supervisor that did not answer.

**Cause.** The hand-over walked with `io/fs`, which refuses such a path. The error had the raw name, and a protobuf string must be UTF-8, so the supervisor could send no more states.

**Fix.** The walk reads folders itself, and every error in a state is made valid text.

**Cost.** None.

**Test.** `TestAFolderWhoseNameIsNotUTF8IsHandedOver`, `TestAnErrorWithSuchANameIsReported`, and the script.
