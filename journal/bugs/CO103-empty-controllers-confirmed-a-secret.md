# CO103: Empty controllers still confirmed a secret

**Found by** a tester (a model), in "report-fixes".

**How it showed.** Empty controllers confirmed a `secret set`.

**Cause.** M23's fix took a secret to need a service, and it needs none.

**Fix.** `secret set` waits for the first token too.

**Cost.** None.

**Test.** `empty-controllers-confirm-nothing.txtar`.
