# CN18: an empty flag turned a rollback into another

**Found by** a tester (a model), in "connectors".

**How it showed.** `rollback --secret ""`, `--rollout ""` and `--to ""` ran as a bare rollback, and barred a sound build.

**Cause.** The command read an empty value as a flag or an argument that had been left out.

**Fix.** `checkCommandLine` refuses every empty flag and argument of every command, with exit code 2, before the command runs. It reads the line a second time. Wrapping each flag's value was considered, but would change how help prints defaults, and shell completion parses flags twice. The JSON API refuses empty text in this order too.

**Cost.** A script that passes an empty value for "none" must leave the flag out.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`
