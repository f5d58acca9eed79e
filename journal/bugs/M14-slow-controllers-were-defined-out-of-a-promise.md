# M14: Slow controllers were defined out of the 45-minute promise

**Found by** reading the documents.

**How it showed.** P1 said that a controller "counts as up" only if it syncs within 1 s and answers within 1.2 s.

**Cause.** Two open bugs had been turned into a definition.

**Fix.** The definition is gone. [X120](X120-no-leader-when-controllers-answer-late.md) is fixed, and P1 names X20 as a bug that breaks it.

**Cost.** None.

**Test.** That of X120, and the expected failure of X20.
