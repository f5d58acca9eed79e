# CN130. A failing substitution turns a condition round

Found by a tester (a model), in "connectors-3".

## How it showed

`if grep -q FAILED <<<"$(./tests)"` was false when the tests failed.

## Cause

The inserted check made the failure the condition's status.

## Fix

Where a status is taken for an answer, that failure ends the script.

## Cost

A substitution that may fail there needs `|| true`.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.
