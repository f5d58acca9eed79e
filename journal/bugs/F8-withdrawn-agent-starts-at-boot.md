# F8. A host that booted, connected, started an agent that was withdrawn while it was off

## How it showed

The withdrawn agent ran as root for 2 s, and then handed over. One that takes no orders would have stayed.

## Cause

The launcher started the confirmed agent without asking anybody.

## Fix

Before it starts a confirmed agent, the launcher asks the relays for the agent's goal, and for a permit that shows the goal to be the present one. It passes over what has been withdrawn.
After 5 s it goes by what it has heard, as a host that is cut off does with its last good build.

Letting the installed agent run first was rejected: it would start every program under the installed supervisor, and would have to read a newer agent's data.

## Cost

By reasoning: one more connection at each start of the launcher, and 5 s more before the programs start on an upgraded host that can get no permit.
No rollout replaces the launcher, so a host gets this fix with its package. One that has the package of 0.1.0 behaves as before.

## Tests

`launcher.TestAnAgentThatWasWithdrawnWhileTheHostWasOffIsPassedOver` and `agent.TestAHostThatBootsLearnsWhichAgentsHaveBeenWithdrawn`.

## Attacked

Somebody else rotated the keys and withdrew the agent while a host was off. The host started the installed agent, and served within a second. Stale relays were not tried.
