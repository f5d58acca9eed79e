# CN127. With an `ERR` trap, a writer before `| head` fails the build

Found by a tester (a model), in "connectors-3".

## How it showed

A sound commit failed.

## Cause

The trap ran before the check could excuse SIGPIPE.

## Fix

It is taken off in the writer's own shell, and still runs for the pipeline.

## Cost

None.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
