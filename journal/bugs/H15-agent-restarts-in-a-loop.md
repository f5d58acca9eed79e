# H15. Where a new agent could not be executed, the agent restarted every 2 s without end

## How it showed

On a host whose data folder was mounted `noexec`, the agent ended itself 30 times in 60 s after an upgrade.

## Cause

Only the launcher found out that the binary could not run, after the old agent had gone. The pause after a host's error was in that agent's memory.

## Fix

The old agent first checks that the binary may be executed, and starts `fleetwave version` from it under the start's permit. If that fails, it stays, and says why.
A hand-over that still fails through no fault of the new agent, as when its permit runs out, is followed by a pause of 4 s that doubles to an hour. The count is in `record.json`.

## Cost

By reasoning, a few milliseconds for each upgrade, and the pause. The record has two new fields, which 0.1.0 ignores. The old agent does the checking, so an agent of 0.1.0 still loops until its package is upgraded.

## Tests

`agent.TestAnAgentDoesNotMakeWayForOneThatCannotBeExecuted` and `agent.TestAFailedHandoverIsFollowedByAPause`.

## Attacked

Somebody else read the change and reran the reproduction. Nothing broke.

A later reader noticed that a hand-over *back* to a confirmed agent has no pause. It needs none, since it does not return to the agent that left: that has taken itself out of
the record, or on a full disk has removed its binary. If the permit runs out, the launcher starts the earlier agent all the same
(`launcher.TestALateHandoverBackDoesNotReturnToTheAgentThatLeft`). By reading, the hand-over is repeated only where nothing in the folder can be changed and each permit runs out. Any of those
tries may work, and a pause would keep a withdrawn agent running for longer.
