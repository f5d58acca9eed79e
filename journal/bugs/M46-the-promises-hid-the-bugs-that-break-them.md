# M46: The promises no longer named the bugs that break them

**Found by** reading the documents.

**How it showed.** "A broken promise is a bug" had lost "even if a limit below describes it". A limit of P3 had gone with no fix.

**Cause.** The page was shortened.

**Fix.** Both are back, and P1, P10 and P11 name their open bugs. That mends the page, and none of those bugs.

**Cost.** None.

**Test.** None: only words have changed.
