# OT10: A deletion forgot that runs were lost

**Found by** a tester (a model), on real processes.

**How it showed.** After a restore, a service was deleted and applied again. A migration ran twice.

**Cause.** `deleteService` erased the loss.

**Fix.** Every service that goes through a loss gets the mark of lost runs, which outlasts a deletion, and counts once a file has `run.once`. A `keep` that deletes a service also recovers its bars first.

**Cost.** A service that gets `run.once` long after a restore asks once.

**Test.** `TestADeletionDoesNotForgetThatRunsMayBeLost`.
