# SD7. Data kept its reader's old `min_healthy`

**Found by** a tester (a model), on real processes.

**How it showed.** With `min_healthy: 0`, the programs stopped and `hosts drain --wait` never returned.

**Cause.** Data went by the bounds that had been copied into its last rollout.

**Fix.** Data always goes by its readers' present bounds, and its drain takes no turn at all. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** None.

**Test.** `TestDataDrainsUnderItsReadersPresentBounds` in internal/lab/explore.
