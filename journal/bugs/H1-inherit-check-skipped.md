# H1. With front: inherit, a build that failed every health check ended as Succeeded

## How it showed

The old program had a long request to finish. The new one answered 500 to everything, and its rollout succeeded before its check had once been made.

## Cause

While two programs shared the socket, either could answer, so the check was skipped. A skipped check counted as a pass.

## Fix

A check has a third result, *not made*. The program may get the traffic on `READY=1`, but it is unchecked, and has no healthy time, until its first real
pass. So its host neither reports it healthy nor proves it. A draining program that has closed the socket no longer prevents the check. A second
program of a release that is serving well is checked through the shared socket, since the answer is that release's either way.

## Cost

By reasoning: with `inherit` and `health.http`, a wave waits until the old program has closed the socket, which is up to `drain`. `Program` gains the field
`why_unchecked`. A supervisor of 0.1.0 keeps the old behaviour until it is replaced.

## Tests

`TestAProgramThatInheritsIsCheckedBesideItsPredecessor` and `TestAProgramThatInheritsCanMoveToAnOverlappingAddress`. They have replaced the one under "Attacked", and these:
`TestAProgramProvesNothingWhileItsPredecessorMayAnswerForIt`, `TestAProgramIsCheckedOnceItsPredecessorHasClosedTheSocket`, `TestASecondProgramOfAReleaseThatServesWellIsChecked`.

## Attacked

Somebody else found that a predecessor on an overlapping address (H9) did not count as sharing the socket, though it may get the check. It does now:
`TestAProgramIsNotCheckedWhileItsPredecessorHasAnOverlappingAddress`.

## Since then

Each program has a socket of its own (W18), and is checked through that before its switch. So no wave waits for the old program, and the tests above are replaced as W18 says. A check is still
*not made* if a front on an overlapping address, or the steering of the `kernel` front, takes it.
