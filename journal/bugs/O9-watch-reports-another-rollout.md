# O9. `watch` after `apply` reported another rollout's success

## How it showed

Settings that crashed the program were applied while a rollout was running. `watch` followed that one, and exited with 0.

## Cause

It waited for the settings only while no rollout was active.

## Fix

It notes the revision that is due, and follows the first later rollout that carries it. It keeps waiting through an outage. If the revision is rejected with an
earlier one it exits with 3, and if it is replaced or held with 5.

## Cost

`watch SERVICE` makes one more call. While settings are due, the running rollout has to be watched by its id.

## Tests

The script `watch-after-apply`.

## Attacked

A watch that began after the settings' rollout had ended followed the next one. A bare `watch SERVICE` cannot tell that from somebody who means the next one, so the command that
`apply` and `secret set` print now has `--revision`, which finds the rollout among the last 50. The script also tries held settings.
A third person gave `--revision` for settings that had long shipped, had been rolled back, and did not exist. Nothing broke.
