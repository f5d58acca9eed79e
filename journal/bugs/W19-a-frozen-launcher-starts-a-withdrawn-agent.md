# W19. A frozen launcher could run a withdrawn agent for an instant

It broke B15 and D15 of [the promises](../../test/check/PROMISED.md).

## How it showed

By reading, and then by holding a launcher just before its fork until the permit had ended. The agent was executed, and then killed. For the other half of W19, see F8.

## Cause

The launcher read the clock, started the agent, and read the clock again. A freeze could fall between the first two.

## Fix

No further reading of the clock would do, since a freeze can follow any. An agent that needs a permit is now started as a program is (`launcher/starter.go`). The launcher runs its own binary as a starter,
which has the kernel kill it when the permit ends, and then executes the agent. That deletes the timer. A starter that dies first is the host's fault, and not the new agent's.

## Cost

One more start of the installed binary comes out of the permit at each change of agent. No rollout replaces the launcher, so a host gets this fix with its package.
An agent that was executed in time, and frozen just afterwards, goes on after the thaw until it hears of the rollback, as any running program does.

## Tests

In `launcher`, `TestAFrozenLauncherExecutesNoAgentAfterItsPermit` is the case that first showed it, and `TestAFrozenStarterExecutesNoAgentAfterItsPermit` fails without the timer. See also
`TestAStartThatFailsIsNotTheAgentsFailure` and `TestAnAgentThatAStarterBecameOutlivesItsPermitButNotItsLauncher`.

## Attacked

Somebody else tried to break it, and found nothing.

- Each of the four tests fails when its part of the fix is taken out, and passed 40 times with `-race` on busy cores. The package's tests also pass without root.
- `fleetwave-lab upgrade` did `sound rollback` with launchers built from version 0.1.0 and agents of this one, and then the other way round. Each of the six hosts started the new agent once, and no client noticed.
- The starter took about 50 ms of processor time, and 0.1 to 0.2 s on four busy cores, of a permit's 2 s. A host too slow for that keeps its old agent and tries again after a pause. No such host was run.
- By reading, a first start, a reboot and the way back from a failed start need no permit, so they use no starter, and a starter that fails cannot leave a host without an agent.
