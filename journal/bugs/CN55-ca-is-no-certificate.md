# CN55: an access file took a `ca` that is no certificate

**Found by** a tester (a model), in "connectors".

**How it showed.** A file's name was applied, and ended every session.

**Cause.** Nothing checked it.

**Fix.** It must have a certificate.

**Cost.** None.

**Test.** `TestAccessThatWouldMisnameOrLockOutPeopleIsRefused`
