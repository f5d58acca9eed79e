# CN46: `login` ignored FLEETWAVE_IDENTITY

**Found by** a tester (a model), in "connectors".

**How it showed.** A job's session became the current context of a shared home, and a later job used it.

**Cause.** `login` chose its folder by a rule of its own.

**Fix.** It shares `namedFolder` with the other commands.

**Cost.** With the variable set, `login` makes no context unless `--context` is given.

**Test.** `TestLoginPutsCredentialsWhereCommandsLookForThem`
