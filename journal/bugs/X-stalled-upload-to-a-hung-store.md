# X-stalled-upload. One store with a hung disk held a rollout up for 90 s

## How it showed

In the scenario `store-disks` of `check/fleet`, a rollout ran out of its 40 s with the build in no store, although two of three stores were sound.

## Cause

A publisher uploads to one store, which for an operator is the one that answers first. A store whose disk hangs still sends receipts, and the publisher put up with 90 s of
those. The scenario passed if the hung store was not the quickest, or could still pass the chunks on to the others.

## Fix

A store that shows no progress for 15 s goes to the end of the publisher's list. At its next turn it has 90 s as before, and so has a fleet's only store.
That holds even if it has every chunk: a first fix spared such a store, and the scenario failed again.

## Cost

By reasoning: a publisher whose link needs over 15 s for a chunk loses 15 s at each store, once. So may one whose build takes longer than that to sync. A store that pauses for that long loses the upload to another, which may be further away.

## Tests

`store.TestAPublisherSoonLeavesAStoreWhoseDiskHangs`.

With real processes, and the hung store made the first choice, 46 rollouts succeeded. In one of them the hung store had every chunk and passed none on, and the publisher's move to another store saved it.
By reading, that is a race: `transfer.Node.open` offers a copy to peers only once `Cache.Begin` has returned, and that waits for the sync if every chunk has already come.
It holds up only that build, for the publisher's 15 s, so it is left as it is.

## Attacked

Somebody else broke it with ten stores and a slow link. The publisher gave each 15 s, and then gave up, since it had made no progress for two minutes. Once two stores have stalled, all now have 90 s, so a slow link or sync costs 30 s at most:
`store.TestAPublisherWithASlowLinkFinishesAlthoughThereAreManyStores`. A third hung store costs 90 s, as before the fix.
A third person read that mend, and found no fault. The scenario `store-disks` then passed seven times, with six seeds.
