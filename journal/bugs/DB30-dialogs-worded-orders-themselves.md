# DB30, DB33: the dialog of a rollback left things out, and miscounted

**Found by** a tester (a model).

**How it showed.** It named neither the hotfix, the pin nor the tryout that went with it (DB30), and counted the old rollout's hosts in place of the present ones (DB33).

**Cause.** The page worked out by itself what a rollback would do. The dry run did not know of pins and tryouts either.

**Fix.** See [the controllers say what an order would do](../the-controllers-say-what-an-order-would-do.md).

**Cost.** One call when the dialog opens.

**Test.** `TestARollbackNamesTheHotfixThePinAndTheTryoutThatGoWithIt` and `TestARollbackCountsThePresentHosts`, in Chromium.
