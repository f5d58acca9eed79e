# C9. `watch ROLLOUT` could not show the ending that a bare majority with no store had given

## How it showed

After the deadline `watch app` exited with 3, and `watch ID` with 5: "the answer is not yet safe".

## Cause

The command first asks whether the id is a service's name. "No such service" waited for the whole log to be durable.

## Fix

That answer now rests only on the entry that deleted the service, if there was one. No lost entry can make a service appear.

## Cost

None.

## Tests

`cmd/fleetwave/testdata/bare-majority.txtar`.

## Attacked

The test was seen to fail with the fix taken out, and the reproduction was run again. Nothing broke.
