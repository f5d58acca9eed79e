# OP50. The last store of a forgotten service could be retired

**Found by** a tester (a model), in "operations-3".

**How it showed.** After a restore, its only copies went with that store.

**Cause.** Only services on record were looked at.

**Fix.** The builds that stores keep of forgotten services count too. They are copied once the service has been applied again.

**Cost.** None.

**Test.** `TestTheLastHolderOfAForgottenServicesBuildMayNotRetire`.
