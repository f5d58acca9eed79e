# BY12. `where` counted no host for a withdrawn commit that all served

Found by a tester (a model), in "bytes".

## How it showed

"Live on 0 of 3 hosts", while the earlier build was still starting.

## Cause

It looked only at the releases that the goal names.

## Fix

It begins with the releases that hosts report (rollout/served.go), and names those that still serve one that was rolled back.

## Cost

The new field `returning`.

## Tests

`rollout.TestNoReportTakesARollbackForDoneWhileAHostServesItsBuild`.
