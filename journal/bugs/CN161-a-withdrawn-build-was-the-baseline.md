# CN161. A withdrawn build was the baseline of the next

Found by a tester (a model).

## How it showed

A build went bad after its success, and was rolled back. The next was as bad, and passed its last wave's comparison with that time.

## Cause

The search for a baseline stopped at any success, even a withdrawn one.

## Fix

A withdrawn rollout leaves its mark like a failed one, from the time of the withdrawal. So the baseline lies before it.

## Cost

That baseline may be days old. A sound build that fails against it is not barred, but waits for a fresh one.

## Test

`TestABuildIsNotComparedWithTheTimeOfAWithdrawnOne`.
