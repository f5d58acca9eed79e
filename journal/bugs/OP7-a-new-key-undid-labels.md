# OP7: A new key undid a host's labels

**Found by** a tester (a model), in "operations".

**How it showed.** A relabelled host enrolled again with the flags that it had always had, and its service stopped.

**Cause.** The flags replaced the labels on record.

**Fix.** That enrolment is refused, and names both sets, unless the token states labels or the host has been retired. To carry the labels over would give their secrets to a machine that had not asked for them.

**Cost.** Such a host's flags must be corrected first.

**Test.** `TestANewKeyDoesNotUndoTheLabelsThatAnOperatorGave`.
