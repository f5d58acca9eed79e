# OT7: `keep --recorded` brought a replaced secret back

**Found by** a tester (a model), on real processes.

**How it showed.** Every host got the backup's version of a secret, at once.

**Cause.** `--recorded` and `--build` wrote the stages directly, past the rules of a rollback.

**Fix.** Both keep the versions that hosts have, and pass the checks of a rollback for data and secrets. `--build` also passes `CheckStep`. See [What keep may conclude](../what-keep-may-conclude.md).

**Cost.** Some choices are refused that were not.

**Test.** `TestAChoiceAtKeepTakesNoSecretBack`.
