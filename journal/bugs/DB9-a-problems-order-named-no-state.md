# DB9. A problem's button on the dashboard named no state

Found by a test that failed now and then.

## How it showed

A late thaw from the dashboard ended a newer freeze, and a late Resume a newer pause.

## Cause

Problems and statuses reach the page apart. A problem's button could be made from a status that had no freeze or pause yet, and its order then named none.
This was found by reading.

## Fix

The button waits for that status.

## Cost

None.

## Tests

`web.TestAProblemHasNoButtonUntilTheStatusShowsWhatItWouldEnd`. `web.TestAnOrderIsRefusedInAnotherStateThanThePageShowed` shows it only when the two arrive in that order.
