# W19. A frozen launcher could run a withdrawn agent for an instant

It broke B15 and D15 of [the promises](../../check/PROMISED.md).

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

Nobody else has attacked it.
