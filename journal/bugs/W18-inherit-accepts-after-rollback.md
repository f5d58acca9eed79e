# W18. With front: inherit, a program could begin to accept after its rollback

Partly fixed: a program can still begin to accept late in two cases. Its supervisor may be frozen while it is not. And it must be let go on to receive its stop signal (H13), so one that
ignores the signal runs for another half second. If it has `run.data` or is stop-first, it then runs until it is seen to serve. Closing those needs a socket for each program, which the kernel steers clients to only at the switch.

## How it showed

The documents admitted it. A program that was started under a permit, and took long to start, began to accept whenever it chose, even if its host was cut off and the rollout had
been rolled back meanwhile.

## Cause

With `inherit` there is no switch that a permit could guard.

## Fix

Until it says `READY=1` or has a client, the program runs only under a permit. When one runs out the supervisor stops it with SIGSTOP, and asks the agent for another. The pauses do not
count towards `start_timeout`. An agent of 0.1.0 answers these requests too.

## Cost

By reasoning: a start that takes over two seconds pauses for one round trip to the leader every two seconds. It stands still during a failover, and while the agent is down. The program sees SIGCONT.

## Tests

`TestAProgramThatInheritsGoesOnStartingOnlyUnderAPermit`, `TestAPausedProgramGetsItsStopSignal`.

## Attacked

Somebody else saw the tests fail without the fix, and showed both of the remaining cases by a test. A socket for each program was not built.
For a while every program that ignored its signal ran until it was seen to serve. One without `run.data` that is not stop-first is again killed after half a second, which leaves a part of H13 open.
