# CN6. An editable install names the checkout

Found by a tester (a model), in "connectors".

## How it showed

Hosts could not import a package that `verify` could.

## Cause

Relocation skipped `.pth` files.

## Fix

A path into the output is made relative. Any other mention of the checkout there, or in an editable finder, fails the commit.

## Cost

None.

## Test

`TestHostsGetWhatWasBuiltAndVerified` in internal/builder. `TestPythonMeansTheSameAfterAMove` in internal/builder.
