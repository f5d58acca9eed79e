# OP44: `keep --build` and `keep --recorded` returned to a former data folder

**Found by** a tester (a model), in "operations-3".

**How it showed.** The program restarted on the folder that the backup named, without its later writes.

**Cause.** Neither compared the record's settings with the goal's.

**Fix.** Both are refused if they would change the data, user or ports that the goal shows. With `--build`, a file that has been applied since the restore is taken as meant.

**Cost.** That refusal. If no relay or host has a goal, nothing can be compared.

**Test.** `state.TestKeepReturnsToNoFormerDataFolder`
