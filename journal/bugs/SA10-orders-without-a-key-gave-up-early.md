# SA10. `leave` and the registration of a build gave up in a slow election

Fixed. Found by a model that read the client. That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

Either call gave up after 6 s with its fate unknown, where other orders have 24.

## Cause

The client knew an order only by its key, and these two have none.

## Fix

Both are listed as orders. A repeated `leave` has no receipt and could be denied as a stranger's, so the leader now answers that it is done.

## Cost

No format or protocol changes.

## Tests

`client.TestAnOrderInDoubtOutlastsASlowElectionWithOrWithoutAKey`. The leader's answer to a repeat has no test.

**A bug that the fix caused.** Registering a build then counted as an order carried out, so a refused `ship` exited with 5. Only orders with a key count again. `unbar.txtar` showed it.
