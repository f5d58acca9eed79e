# PR6. A node died with the reader of its log

**Found by** a tester (a model), in "reports".

**How it showed.** SIGPIPE killed an agent at its next line. A reader that stalled would have hung it.

**Cause.** Nodes wrote straight to their standard error.

**Fix.** Every role catches the signal, and waits 250 ms at most for a line. While the reader stalls, 4,096 lines are kept.

**Cost.** Later lines are lost, and so are the kept ones if the node exits meanwhile.

**Test.** `TestAProcessOutlivesTheReaderOfItsLog` and `TestAReaderThatStallsHoldsNobodyUpAndGetsTheFirstLines` in internal/support/logpipe.
