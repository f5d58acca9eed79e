# ME5: of two ships that overlapped, the newer was refused

**Found by** a tester (a model), in "mends".

**How it showed.** Hosts stayed on the older build.

**Cause.** The fix for CN102 took every rollout that was ordered during an upload for a later order.

**Fix.** One whose build was being uploaded when this one was registered is the earlier.

**Cost.** Two more reads when ships overlap.

**Test.** `TestOnlyAShipThatWasUnderWayIsTheEarlierOne`
