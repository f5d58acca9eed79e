# OP62: a host that changed its stage returned to a former data folder

**Found by** a tester (a model), in "operations-4".

**How it showed.** The first stage had succeeded on a new `run.data`. New labels, or a file with other stages, put a host in the next, without its later writes.

**Cause.** Only rollbacks asked whether data would move.

**Fix.** Both orders, and enrolling again, are refused until that stage has the folder too.

**Cost.** A host cannot move to a later stage meanwhile.

**Test.** `state.TestNoHostMovesIntoAStageWithItsFormerData`
