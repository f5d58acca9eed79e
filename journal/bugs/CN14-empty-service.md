# CN14: `--service ""` gave a token for every service

**Found by** a tester (a model), in "connectors".

**How it showed.** The holder of such a token shipped to another team's service.

**Cause.** The command read an empty value as a flag or an argument that had been left out.

**Fix.** `checkCommandLine` refuses every empty flag and argument of every command, with exit code 2, before the command runs. It reads the line a second time. Wrapping each flag's value was considered, but would change how help prints defaults, and shell completion parses flags twice.

**Cost.** A script that passes an empty value for "none" must leave the flag out.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`

## The forms that remained

In JSON, `"services": []` is now refused too. A client that sent it for "all" must leave it out. Test: `TestATokenForNoServiceOrNoTimeIsRefused`.
