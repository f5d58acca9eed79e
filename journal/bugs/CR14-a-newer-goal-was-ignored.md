# CR14: With a controller away, a relay's newer goal was ignored

**Found by** a tester (a model), by reading the boot guard.

**How it showed.** Four of five controllers came back with old disks, and did not notice that every relay had a newer goal.

**Cause.** A relay's epoch is not signed, so the leader believed it only if a flag from its own start said so. One way of starting set that flag, and a restart or a hand-over lost it.

**Fix.** A relay that is sent an older goal now shows the leader its signed one, and every leader believes that. The flag is gone. See [waiting-for-every-store](../waiting-for-every-store.md), which also has the cost.

**Test.** `old-disks-and-a-newer-goal.txtar`, `TestARelayShowsALeaderTheGoalsThatItLacks`, and the script CR14.
