# OT13: A label took newer labels away

**Found by** a tester (a model), on real processes.

**How it showed.** After a restore, an unrelated label for a host that was off cost it a label from its certificate, and so a service.

**Cause.** The order raised the record's version above the certificate's.

**Fix.** The record keeps the keys that have been changed since the loss, and those changes are made again on top of the certificate's labels. To refuse the order would have blocked a host that is off for weeks.

**Cost.** A field in the records of such hosts.

**Test.** `TestALabelThatIsGivenAfterARestoreLeavesTheNewerOnesOfTheCertificate`.
