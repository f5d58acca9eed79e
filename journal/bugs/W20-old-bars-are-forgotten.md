# W20. A service forgot all but its last 10,000 bars

## How it showed

By reading, and then in a test: after 10,000 later bars, a barred build could be rolled out again with no order from an admin.

## Cause

Retention dropped the oldest bar, as it does other records.

## Fix

It now drops only the details. The build stays in `ServiceRecord.old_bars`, as 16 bytes in a sorted list, and `unbar` still lifts it.

The fleet still remembers only the last 10,000 keys of orders. API.md says so, and this does not change it.

## Cost

16 bytes for each old bar, for good: 6 MB for five years at 200 bars a day. There is one new field.

## Tests

`state.TestABarOutlastsAnyNumberOfLaterOnes`.

## Attacked

The test was read, and the history's budget checked against it: that condenses bars, and drops none.
