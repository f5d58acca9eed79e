# SA5. A sick canary that joined a lone one completed a conviction

Fixed. Found by `fleetwave-lab explore` (seeds 11000120, 11001111 and 11007382). That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A commit lost two rounds on a lone canary, and one in which a second canary ran only the suspect. It counted as having lost on two hosts, which allows a revert, although the second might fail every build.

## Cause

The hosts of rounds on a lone canary were added to those of ordinary rounds.

## Fix

A round records that one canary took both sides. The count of hosts begins again when that changes, unless it has reached two.

## Cost

Such a conviction takes another round. `Round` has a new stored field, `on_lone_canary`, which rounds of earlier versions lack.

## Tests

`rollout.TestASickCanaryThatJoinsALoneOneDoesNotCompleteAConviction`.
