# CS4: hosts stayed on their fallback after `rollback --secret`

**Found by** a tester (a model).

**How it showed.** The stable build had failed with the new password. After its rollback, hosts did not try that build for minutes, or for hours under `stop-first`.

**Cause.** A release that gets other versions of its secrets keeps the name of its rollout, and hosts keep failures by that name.

**Fix.** A host forgets the strikes when a good release with that name has another id. It tells that from the good releases that it keeps on its disk, so a restart of the agent changes nothing.

**Cost.** A release that fails for another reason gets three more tries after each such order.

**Test.** `reconcile/testdata/other-secret.txt`
