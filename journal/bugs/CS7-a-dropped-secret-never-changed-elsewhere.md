# CS7: a secret that the first stage had dropped never changed for other hosts

**Found by** a tester (a model).

**How it showed.** A pinned host kept the old value for good. A later stage got the new one, but `rollback --secret` said that the service has no such secret.

**Cause.** Pins took versions only from their stage's release, and the rollback looked only at the first stage.

**Fix.** A pin whose stage lacks the secret gets the newest version that has not been rejected. The rollback looks at every stage and pin.

**Cost.** Such a pin gets a version that no wave has tried.

**Test.** `state.TestASecretThatTheFirstStageHasDroppedStillChangesForOtherHosts`
