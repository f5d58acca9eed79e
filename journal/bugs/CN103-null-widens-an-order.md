# CN103: null widened a JSON order

**Found by** a tester (a model), in "input-fixes".

**How it showed.** It made a bare rollback, gave a token for every service, or removed all caps.

**Cause.** Only empty text was refused.

**Fix.** So is null.

**Cost.** None.

**Test.** `TestARequestThatWouldBeMisreadIsRefused`
