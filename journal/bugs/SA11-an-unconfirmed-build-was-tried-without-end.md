# SA11. Canaries ran a build again and again until its builder reported

Fixed. Found by a model that repeated scripts on starved cores. That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A build was uploaded, and its builder had yet to report the job as done. It had 9 runs in ten bakes if sound, and 20 if bad.

## Cause

Until that report the commit counts as unbuilt, so the planner saw no result of its runs.

## Fix

The planner passes over such a build once it has failed or passed.

## Cost

No format or protocol changes.

## Tests

`rollout.TestABuildThatAwaitsItsBuilderIsTriedOnlyOnce`.
