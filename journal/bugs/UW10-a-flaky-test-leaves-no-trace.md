# UW10. A flaky test leaves no trace

Found by a tester (a model), in ordinary use.

## How it showed

A commit failed once, passed its round and shipped. No command said so, and the second log had replaced the first.

## Cause

Stores keep one log for each commit, and `where` printed only failures that still count.

## Fix

`where` quotes the latest failure of a tree that has since been built, with its builder.

## Cost

Only the end of the failed attempt's output is kept, and `events` still lists no failed build.

## Test

`TestWhereQuotesAFailureThatALaterAttemptHasMadeUpFor`.
