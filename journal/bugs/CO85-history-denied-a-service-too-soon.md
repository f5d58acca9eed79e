# CO85: `history` denied a service whose `delete` was then lost

**Found by** a tester (a model).

**How it showed.** It said "no service is called app", and after a lost disk the service was back.

**Cause.** That error waited for no entry to be durable.

**Fix.** It waits for the deletion. So does the history of all services.

**Cost.** None.

**Test.** `TestTheHistoryDeniesAServiceOnlyOnceItsDeletionIsDurable`.
