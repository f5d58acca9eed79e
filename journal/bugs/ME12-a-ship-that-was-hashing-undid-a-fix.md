# ME12: a `ship` that was hashing undid a later one

**Found by** a tester (a model), in "mends".

**How it showed.** The older build went out over the fix.

**Cause.** The command compared rollouts from after its hashing.

**Fix.** It reads the fleet's time before it hashes, and sends that with the order. The state ranks ships by that time, in the same step as it starts the rollout. This also closes the gaps of CN102 and ME5, and the command's own comparison is gone.

**Cost.** One read, where there were two. While a controller of 0.3.0 leads, the order has no such condition. If one takes over during an upload, it refuses the order.

**Test.** `state.TestOfTwoShipsTheOneThatWasBegunLastWins`, `state.TestAShipUndoesNoOrderThatCameAfterItWasBegun`
