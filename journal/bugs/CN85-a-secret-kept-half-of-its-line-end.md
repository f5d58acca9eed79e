# CN85. A secret from a Windows file kept half of its line end

Found by a tester (a model), in "connectors".

## How it showed

The variable had the password and a CR.

## Cause

Only the LF was taken off.

## Fix

CR LF counts as one line end.

## Cost

Such a value changes at the first start under a new supervisor.

## Tests

`supervisor.TestASecretVariableLosesOneWholeLineEnd`.
