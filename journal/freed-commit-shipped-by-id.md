# A freed commit in a build that is shipped by its id

`fleetwave-lab explore --days --seed 27013130` broke the rule `train-goes-back`. Shrunk, the day was this. Commit A is held, and the
later commit B ships without it. A is freed, and an operator ships the build of B with A by its id. After that success the train
shipped A's own build, which took B off the hosts.

A rollout of a build that is shipped by its id carried commits only if the build's commit came after the last that had shipped. B had
shipped, so the rollout carried none, and A stayed in the queue. A was live, so it no longer needed B to carry it, and the train took it alone.

The rollout now carries commits if its release has any that has yet to ship, including one that was overtaken.
`TestAFreedCommitShipsInABuildThatIsShippedByItsID` fails without that. The old condition is in 0.4.0 too.

Two other ways were considered, and neither was built.

- Ask whether B's entry in the line waits. It does not while the train is already rolling out that tree, which was so in this seed.
- Let every such rollout carry its commit. That would also change what is recorded when an operator goes back to an old build.
