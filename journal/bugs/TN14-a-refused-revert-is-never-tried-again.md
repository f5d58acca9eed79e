# TN14. A revert that was refused once is never tried again

Found by a tester (a model), under faults.

## How it showed

The git server's disk was full for 40 s, and the culprit stayed on the branch for good.

## Cause

A builder whose push was refused never got the job again. A server with a passing fault answers just as one that will always refuse.

## Fix

The refusal is still shown and announced once. Builders try again after each round that the culprit loses later.

## Cost

The field `Revert.last_refused`. A protected branch gets three refused pushes after each round.

## Test

`TestARefusedRevertIsTriedAgainAfterALostRound`.
