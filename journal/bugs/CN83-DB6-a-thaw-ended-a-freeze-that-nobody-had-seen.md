# CN83. A thaw ended a freeze that its giver never saw

Found by a tester (a model), in "connectors".

## How it showed

Two operators froze a service, and the first one's thaw ended both. A second freeze or pause also replaced the first reason (DB6).

## Cause

A service kept one reason.

## Fix

Reasons add up. If several operators have frozen a service, a thaw is refused with all of them, unless it has `--all` or, as the dashboard's does, names them.

## Cost

One more stored field. Two people under one name count as one.

## Tests

`state.TestAThawDoesNotEndTheFreezesOfSeveralOperatorsUnasked`.

`web.TestThePageSaysWhatAReleaseLacks` and `web.TestADialogDoesWhatItSaysAndNothingToANewerBuild` play DB6, in Chromium against a real fleet.
