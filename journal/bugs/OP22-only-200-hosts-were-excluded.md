# OP22. The runbook's command excluded only 200 hosts of a region

Found by a tester (a model), in "operations-2".

## How it showed

`hosts --json` was cut in silence.

## Cause

The default limit for the screen applied to scripts too.

## Fix

With `--json` the default is all.

## Cost

None.

## Tests

`TestAScriptGetsEveryHostUnlessItGivesALimit` in internal/operator/cli.
