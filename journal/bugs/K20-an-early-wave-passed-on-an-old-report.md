# K20. An early wave passed on a report from before the end of its bake

Fixed. It was known by reading, and was shown by a tester (a model), in "flaky".

## How it showed

The first wave's host froze 8 s into a bake of 10 s, and the build died there. The next wave opened, and every other host served that build.

## Cause

An early bake ended by the clock, and a report stays fresh for 6 s. Only the last wave asked for proofs.

## Fix

When an early bake is over, its hosts must prove that they were healthy throughout it. A wave that has no bake, or that an operator has promoted, needs no proof. The work at 0a591e6a had met the same bug, and chose the same rule.

## Cost

One round trip to the hosts for each early wave. A host that joined the wave late must last a whole bake, if the wave cannot do without it.

## Tests

`rollout.TestAnEarlyWaveDoesNotPassOnReportsFromBeforeTheEndOfItsBake`. The tester's script no longer shows it.
