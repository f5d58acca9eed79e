# CO22: Restarting the controllers in turn revived a token

**Found by** a tester (a model), in "core".

**How it showed.** A token for 15 s made an admin after 40 s and one round of restarts. The same restarts made a rollout end late (CO18).

**Cause.** A restarted controller took up the time of its last entry, and used its peers' bounds on the clock only after lost entries.

**Fix.** A new leader advances its clock to the lower bound, which the leader now renews at every step. It also writes a tick as a token expires, so that not even a restart of all controllers revives it.

**Cost.** One entry for each token. The lower bound loses 2.5% of the time without a leader.

**Test.** `TestControllersThatRestartInTurnLoseNoTime` and `TestTheLogRecordsThatATokenHasExpired`.
