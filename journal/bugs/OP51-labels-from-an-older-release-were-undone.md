# OP51. Enrolling again undid labels that 0.2.0 had given

**Found by** a tester (a model), in "operations-3".

**How it showed.** The host stopped its program.

**Cause.** That version gave labels no version.

**Fix.** The audit record tells too.

**Cost.** None.

**Test.** `TestEnrollingAgainUndoesNoLabelsThatLackAVersion`.

**What is left.** Once that record has been dropped, nothing tells.
