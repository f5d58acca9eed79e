# BY24. A store never started again after its folder was emptied under it

**Found by** a tester (a model), in "bytes".

**How it showed.** It recovered, and at its next start exited with "has format 1".

**Cause.** Its folders came back and the mark did not. Folders without a mark were taken for format 1.

**Fix.** That guess is deleted. Format 1 was never released.

**Cost.** None.

**Test.** `TestAFolderThatItsNodeHasRefilledIsAccepted` in internal/operator/cli.
