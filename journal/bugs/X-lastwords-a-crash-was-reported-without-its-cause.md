# X-lastwords. A crash was reported without the program's last words

## How it showed

On a busy machine, `agent.TestACrashLoopEndsInTheFallbackForGood` found the trouble "it exited with status 3", with nothing of what the
program had written. With a slow disk, an earlier line was quoted as the last.

## Cause

After a process had died, the supervisor waited 20 ms for its output to end, because a child may keep it open for ever. That also cut
short the reading of what had been written already, which waits for the processor and for each write to the log. The same text tells
whether a full disk explains the crash, so the host's fault could be taken for the build's.

## Fix

After those 20 ms the supervisor asks the kernel how much is still in the pipe, and waits until that much has been passed on.

## Cost

By reasoning: while the log's disk hangs, a crash is reported up to 4 s later. Otherwise none.

## Tests

`supervisor.TestACrashIsExplainedByItsLastWordsEvenIfTheLogIsSlow`.

## Attacked

Somebody else read the fix, and found no fault. Nothing was run beyond its tests.
