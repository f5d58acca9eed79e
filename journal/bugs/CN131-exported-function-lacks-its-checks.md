# CN131. An exported function calls checks that are not there

Found by a tester (a model), in "connectors-3".

## How it showed

`xargs bash -c 'pack {}'` failed, or lost a failure.

## Cause

The checks were not exported.

## Fix

They are, if the script exports functions.

## Cost

A larger environment for such scripts.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
