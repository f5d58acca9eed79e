# M23: Two fleets, and a host that cannot be revoked

**Found by** a tester (a model), in "core".

**How it showed.** A restore in a partition made two fleets. So did empty controllers with their first identity folders. After a restore a used token worked again, and a newer host could not be revoked.

**Cause.** A controller that is cut off sees the same as one whose peers are gone. Empty controllers that nobody reaches see the same as at a first installation. A restore forgets newer hosts, whose certificates stay good.

**Fix.** Only the token is mended: see [SE19](SE19-a-restore-revived-tokens.md). For the rest these were weighed, and none was built.

- To refuse a restore unless every store can be fenced would also refuse it in a fire that took a store. It needs a way to declare stores gone.
- To found a fleet only on a further order would make the first installation harder. The admin's own member list could show the past, but not to a caller of the API.
- To shut forgotten hosts out would keep rollbacks from them while their programs run. Taking them back from their certificates is better, and needs relays to report them.

**Cost.** Those three stay open.

**Test.** `TestARestoreRevivesNoToken`.
