# OP29: A token with labels undid `hosts label`

**Found by** a tester (a model), in "operations-2".

**How it showed.** A host enrolled again with the runbook's token, and its service stopped.

**Cause.** OP7's fix took any token with labels for a decision to change them.

**Fix.** The exception is gone.

**Cost.** To change such labels, run `hosts label` before the host enrols again.

**Test.** `TestATokenWithLabelsDoesNotUndoThoseThatAnOperatorGave`.
