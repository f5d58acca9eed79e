# O9. `watch` after `apply` reported another rollout's success

## How it showed

Settings that crashed the program were applied while a rollout was running. `watch` followed that one, and exited with 0.

## Cause

It waited for the settings only while no rollout was active.

## Fix

It notes the revision that is due, and follows the first later rollout that carries it. It keeps waiting through an outage. If the revision is rejected with an
earlier one it exits with 3, and if it is replaced or held with 5.

A `watch SERVICE` that starts after the settings have had their rollout, and another has begun, follows that other one. Nothing tells it from the watch of somebody
who means that rollout. Its ending says that rejected settings were left out.

## Cost

`watch SERVICE` makes one more call. While settings are due, the running rollout has to be watched by its id.

## Tests

The script `watch-after-apply`.
