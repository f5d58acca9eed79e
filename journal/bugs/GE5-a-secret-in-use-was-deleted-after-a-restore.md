# GE5: a secret in use was deleted after a restore

**Found by** `fleetwave-lab explore --days`, in virtual time, with seed 187.

**How it showed.** `secret delete` took a secret that the hosts' newer release used. `secret set` dropped its former version in the same way.

**Cause.** Both asked only the record what is in use.

**Fix.** From a loss until `keep`, no version is dropped, and `secret delete` is refused.

**Cost.** That refusal. The secrets of a service that the backup lacks altogether can still be deleted by name.

**Test.** `state.TestNoSecretIsDroppedBetweenARestoreAndKeep`
