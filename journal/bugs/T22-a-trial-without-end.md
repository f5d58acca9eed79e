# T22. The trial of a commit with the bytes that a later stage runs never ended

## How it showed

New code and its settings were in the first stage. Somebody reverted the code and not the settings. The revert crashed on the canaries again and again, and nobody was named.

## Cause

A conviction was kept only in a bar, and a build that a stage runs cannot be barred.

## Fix

The run that convicts now says so, in `convicted_by`. Where there is no bar, the commit's conviction is derived from that run. It goes when the settings change, or with `unbar` or `rebuild`.

## Cost

`CanaryRun` has one more field.

## Tests

`TestACommitWithTheBytesThatALaterStageRunsIsConvictedOnce`.

## Attacked

Somebody else read the fix and ran the reproduction again, and tried no variant.
