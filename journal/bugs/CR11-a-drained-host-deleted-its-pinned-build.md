# CR11. A drained host deleted its pinned build

**Found by** a tester (a model), on real processes.

**How it showed.** After the drain it ran nothing until a store gave it that build again.

**Cause.** The drained hosts' assignment came before the pin's, and did not name the pin's build.

**Fix.** The drained hosts of each pin have an assignment that prefetches that pin's build. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** One small assignment in the goal for each such pin.

**Test.** `TestADrainedHostKeepsItsPinnedBuild` in internal/control/state.
