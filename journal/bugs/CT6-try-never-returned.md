# CT6: `try` and `hotfix` never returned once their service was deleted

**Found by** a tester (a model).

**How it showed.** A job waited in `fleetwave try` for ever.

**Cause.** The wait took every error for an outage.

**Fix.** `pollService` waits on only while the controllers are unavailable. Any other error, such as a deleted service or a revoked key, ends the command with 5.

**Cost.** None.

**Test.** `TestTheWaitForATryoutEndsWithItsService`, and the script.
