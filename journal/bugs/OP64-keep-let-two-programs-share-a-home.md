# OP64. `keep` let two programs share a home again

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The backup's file stated `start-first`, and a later one did not. After a restore and `keep`, a `ship` lost a confirmed write.

**Cause.** That statement is no part of a release, so `keep` did not take it from the last goal.

**Fix.** If the last goal forbids sharing, and no file has been applied since the loss, `keep` takes the statement off the record. It does not add one: a goal of 0.3.0 forbids nothing either.

**Cost.** A `start-first` that was first stated after the backup must be applied again. Until then switches pause.

**Test.** `TestKeepDropsAStartFirstThatALostFileHasDropped` in internal/control/state.
