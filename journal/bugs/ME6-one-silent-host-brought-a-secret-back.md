# ME6: with one silent host, a rollback brought the old secret back

**Found by** a tester (a model), in "mends".

**How it showed.** The other hosts had been healthy with the new one, and stayed on the old.

**Cause.** Only a wave that was reached counted as proof that a secret works.

**Fix.** The leader puts into each command which new secrets some host has been healthy with. Those are no longer held. Hosts keep them at once if all have been told to switch, half of those that report are healthy, and every new secret has worked. A mere count would bring OR60 back for a secret that only one region gets.

**Cost.** None.

**Test.** `state.TestHostsKeepTheSecretOfARolloutThatAnOperatorEnds`, `rollout.TestOneSilentHostDoesNotBringTheOldSecretBack`
