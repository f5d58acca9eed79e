# H18, F7. Hosts that were short of process ids got a sound build barred

Partly fixed. A build that leaks threads on a crowded host is excused, against D39 of [the promises](../../test/check/PROMISED.md): `knownbugs/run H18`.

## How it showed

For three seconds two hosts could start no process, so their health commands failed (H18). Two hosts had 25 ids to spare under `pids.max`, and a build needed 40 (F7).

## Cause

A check could only pass or fail. For a start, only `kernel.pid_max` was looked at, and that excuse was accepted only twice.

## Fix

A check that the supervisor could not start, or for which it lacked a descriptor or a port, is *not made*: the program's healthy time starts again, and the host says why. A
program that could never be checked is the host's fault.

The supervisor also reads the count of refused forks in the cgroups around it. If that rose during a failed check or a failed program's life, and others have left the program
less than half of the limit, or fewer than 100 threads, then the check was not made, or the failure is the host's however often it happens. A build that uses up the limit by itself is still blamed.
The first version counted the threads of the same release's earlier program as others', which excused every restart of a leaking candidate.

## Cost

A few small files are read at each check. A bad build on such a host is not blamed there, so its rollout may end as stalled. A shortage of memory, or `ulimit -u`, that strikes the
program itself is not recognised.

## Tests

`TestAHealthCommandThatCannotBeStartedIsNeitherAPassNorAFailure`, `TestAProgramThatCouldNeverBeCheckedIsTheHostsFault`, `TestAProgramThatOthersHaveLeftTooFewProcessesIsNotBlamed`,
`TestAReleaseThatCrowdsItselfOutIsBlamed`.

## Attacked

Somebody else saw the tests fail without the fix. A program that had itself used up the threads was never restarted or blamed if it had a health command, since that could not be forked. Such a check now
fails (`TestAProgramThatLeavesNoThreadsForItsHealthCommandIsUnhealthy`). A program that leaks on a host where others hold over half of the limit is still excused.

## A fix that failed

The excuse was kept only where others leave fewer than 100 threads, by taking the half of the limit out of `contain.CrowdedOut`. It was run with two builds, on a host where others hold 300 of some 500 threads.
One is the leak of `knownbugs/run H18`. The other is the same, but is sound: it starts 240 workers, and no more. Each was run three times, with the same result.

| | The leak | The sound build |
|---|---|---|
| As it is | excused | excused |
| With the change | blamed | blamed |

To blame the sound build is F7 again, which bars a good build and can revert its commit. So the change was dropped.

No other threshold does better. Both builds take every thread that is left, are refused the next, write `Cannot fork`, and end by the same signal. They differ only in what they would have done with more room,
which no crowded host can see. The earlier release's use does not tell either, since a sound commit may enlarge a pool. So if every host is crowded, a rule that blames the first blames the second.

What tells them apart must come from elsewhere: a host with room, where the leak is blamed, or a `run.limits.processes` below what others leave, by which the service says what is too many.
