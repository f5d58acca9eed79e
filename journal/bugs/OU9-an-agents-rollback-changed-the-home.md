# OU9: A rollback of the agent gave a program an empty home

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A `stop-first` program with a `run.user` saved its first files under the new agent. After `rollback fleetwave-agent` it started without them, and the next upgrade did not bring them back.

**Cause.** The two versions gave it different folders: the service's own home, and the user's.

**Fix.** A service that 0.4.0 has run, or may run after a rollback, gets the user's home as its data. If both folders have that user's files, the host starts nothing and names them. See [homes-from-0.4.0](../homes-from-0.4.0.md).

**Cost.** Such a home cannot be handed to another `run.user` by a rollout.

**Test.** `TestAServiceThatAnEarlierAgentMayRunKeepsItsUsersOwnHome`, `TestNeitherOfTwoHomesWithAUsersFilesIsPassedOver`, and the script.

**Not covered.** While a rollback to 0.4.0 is possible, a second new service with the same `run.user` gets a home of its own, since the two must not share one. That rollback still hides it.
