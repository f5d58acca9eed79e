# W19. A frozen launcher can run a withdrawn agent for an instant

Open. It breaks B15 and D15 of [the promises](../../check/PROMISED.md).

## How it showed

By reading, and then by holding a launcher just before its fork until the permit had ended. The agent was executed, and then killed. For the other half of W19, see F8.

## Cause

The launcher reads the clock, starts the agent, and reads the clock again. A freeze can fall between the first two.

## Fix

None has been tried. The child could hold still until the launcher has read the clock again. That would narrow the gap, but a freeze can follow any reading of the clock.

## Tests

`knownbugs/run W19`.
