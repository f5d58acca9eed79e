# X-limit. A culprit that was left to a person was reverted an hour later

## How it showed

In a test, a culprit over `max_reverts_per_hour` became due for a revert with the first entry after that hour.

## Cause

The refusal was derived anew after each entry.

## Fix

That refusal stays until the commit is rebuilt or `source` changes.

## Cost

Such a culprit does wait for a person, as the documents say.

## Tests

`state.TestACulpritOverTheLimitOfRevertsGoesOnWaitingForAPerson`.

## Attacked

Somebody else read the fix, and wrote no variant.
