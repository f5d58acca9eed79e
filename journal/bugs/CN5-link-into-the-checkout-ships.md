# CN5. A link into the checkout ships

Found by a tester (a model), in "connectors".

## How it showed

The output had an absolute link to another folder of the checkout. Hosts answered 404.

## Cause

Only links into the output were looked at.

## Fix

Such a link fails the commit, by name.

## Cost

None.

## Test

`TestHostsGetWhatWasBuiltAndVerified` in internal/builder.
