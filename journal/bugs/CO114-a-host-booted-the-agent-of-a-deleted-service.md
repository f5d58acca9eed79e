# CO114. A host booted the agent of a deleted service

**Found by** a tester (a model), in "core-4".

**How it showed.** A host was off through `rollback` and `delete fleetwave-agent`, and started the barred agent.

**Cause.** Relays sent a dismissal only to a host that reports, and a launcher does not.

**Fix.** They send that of the agent's service on every connection. Agents ignore one that they do not need.

**Cost.** That boot waits for 5 s, in case a newer goal comes.

**Test.** `TestAHostThatBootsLearnsThatTheAgentsServiceHasBeenDeleted`, and the script for the relay's part.
