# CN56: an empty `--backup` restored from a stale log

**Found by** a tester (a model), in "connectors".

**How it showed.** `restore --backup ""` said "Restored", and a secret that the backup had was gone.

**Cause.** The command read an empty value as a flag or an argument that had been left out.

**Fix.** `checkCommandLine` refuses every empty flag and argument of every command, with exit code 2, before the command runs. It reads the line a second time. Wrapping each flag's value was considered, but would change how help prints defaults, and shell completion parses flags twice.

**Cost.** A script that passes an empty value for "none" must leave the flag out.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`
