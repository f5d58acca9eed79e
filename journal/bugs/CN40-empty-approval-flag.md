# CN40: an empty `--build` approved whatever waited

**Found by** a tester (a model), in "connectors".

**How it showed.** `approve --build ""` let an untested release through its gate.

**Cause.** The command read an empty value as a flag or an argument that had been left out.

**Fix.** `checkCommandLine` refuses every empty flag and argument of every command, with exit code 2, before the command runs. It reads the line a second time. Wrapping each flag's value was considered, but would change how help prints defaults, and shell completion parses flags twice. The JSON API refuses empty text in this order too.

**Cost.** A script that passes an empty value for "none" must leave the flag out.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`
