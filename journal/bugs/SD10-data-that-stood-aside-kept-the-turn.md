# SD10. Data that stood aside kept the shard's turn

**Found by** a tester (a model), on real processes.

**How it showed.** The code's next wave waited for that turn, and the data for the end of the code's rollout.

**Cause.** The leader could not tell data that stands aside from data that is about to restart a program.

**Fix.** The host reports that its data stands aside, and the program's budget then leaves that turn out. If the data's return needs a restart, the host asks for a turn. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** Data that returns in place does so without a new turn, on at most as many hosts as its own bounds admitted.

**Test.** `TestDataThatStandsAsideGivesItsTurnBack` in internal/lab/explore.
