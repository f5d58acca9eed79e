# TK7: a hotfix stayed in the first stage

**Found by** a tester (a model).

**How it showed.** In a freeze, a `set --despite-freeze` failed while a hotfix was soaking, and the hotfix never passed its gate. To order it again exited with 0 and did nothing.

**Cause.** The right to pass a freeze was one number for each service.

**Fix.** Each release keeps that right until the next freeze. To order the hotfix again renews it.

**Cost.** None.

**Test.** `state.TestAHotfixKeepsOrRegainsItsRightToPassAFreeze`
