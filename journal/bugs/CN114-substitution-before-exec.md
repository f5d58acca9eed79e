# CN114. A failing substitution is missed before `exec` or `return`

Found by a tester (a model), in "connectors-3".

## How it showed

The commit shipped.

## Cause

Its mark was read only after the statement.

## Fix

An outer shell reads the marks that are left.

## Cost

One more process.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
