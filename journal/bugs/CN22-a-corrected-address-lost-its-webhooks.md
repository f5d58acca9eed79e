# CN22. Correcting a webhook's address dropped what waited

Found by a tester (a model), in "connectors".

## How it showed

After a new password in the URL, two endings were never delivered.

## Cause

`apply` dropped the notices of every URL that the file no longer had.

## Fix

A new address takes over those of one that has gone: on the same host first, and otherwise in order. If there is none, the audit record says how many were dropped.

## Cost

A receiver that replaces another gets that one's backlog.

## Tests

`state.TestACorrectedAddressGetsWhatWaitedForTheOldOne`.
