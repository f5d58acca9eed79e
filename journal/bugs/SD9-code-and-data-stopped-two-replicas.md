# SD9. Code and data together stopped two replicas of a shard

**Found by** a tester (a model), on real processes.

**How it showed.** Under `per: {shard: 1}`, the code gave a host a turn while the index was restarting another.

**Cause.** The check against the data's turns was skipped for hosts that the code had admitted, even if their turn for the code was over.

**Fix.** It is skipped only if no data holds a turn beyond the hosts that the program's own turns have taken. See [one budget of turns](../one-budget-of-turns.md).

**Cost.** Code and data that roll out together take as long as the bound demands.

**Test.** `TestCodeAndDataThatShipTogetherStopOneReplicaAtATime` in internal/lab/explore.
