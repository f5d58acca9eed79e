# OP50. The last store of a forgotten service could be retired

**Found by** a tester (a model), in "operations-3".

**How it showed.** After a restore, its only copies went with that store.

**Cause.** Only services on record were looked at.

**Fix.** The builds that stores keep of forgotten services count too. They are copied once the service has been applied again.
A store that is stopped says nothing of its builds. It may not retire while relays have the goal of a forgotten service of which no store in reach keeps a build.

**Cost.** Such a store must be revoked first if it is gone for good. If the relays have restarted too, nothing shows that the service exists.

**Test.** `TestTheLastHolderOfAForgottenServicesBuildMayNotRetire` and `TestAStoppedStoreMayAloneHaveTheBuildsOfAForgottenService`.
