# A problem's button on the dashboard named no state

Found by a test that failed in one run of four.

## How it showed

A late thaw from the dashboard ended a newer freeze.

## Cause

Problems and statuses reach the page apart. A problem's button could be made from a status that had no freeze or pause yet, and its order then named none.
This was found by reading.

## Fix

The button waits for that status.

## Cost

None.

## Tests

`web.TestAnOrderIsRefusedInAnotherStateThanThePageShowed`, which shows it only when the two arrive in that order.
