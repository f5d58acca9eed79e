# CN129. Ctrl-C stored half of a secret

Found by a tester (a model), in "connectors-3".

## How it showed

`fetch-key | fleetwave secret set` was interrupted, and now and then the half rolled out.

## Cause

The producer's death looked like the end of the value, and the order left before this process had its signal.

## Fix

The command waits 100 ms after the end of its input, and refuses if it has been interrupted by then. A pipe does not say why it ended, so a producer that fails by itself still cannot be told from one that has finished.

## Cost

100 ms for each secret.

## Tests

`cli.TestInputThatEndsJustBeforeAnInterruptIsNotTaken`.
