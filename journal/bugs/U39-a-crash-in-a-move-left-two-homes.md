# U39: A crash in the move of a home left two, and nothing started

**Found by** a model that read the documents and the journal.

**How it showed.** It had not. By reading, a crash just after the copy had got its name left both folders with files, and the host refused to choose.

**Cause.** No step recorded that the copy was whole before it could be taken for the home.

**Fix.** The original is set aside first, and that name says that the copy is durable. Every search for the home completes such a move.

**Cost.** None.

**Test.** `TestAHomeOutlivesACrashAtEachStepOfItsMoveToAnotherDisk`.
