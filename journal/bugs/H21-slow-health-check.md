# H21. A health check of over 6 s could never get a program through a bake

## How it showed

A health command took 7 s and passed. The rollout waited until its deadline.

## Cause

A gap of over 6 s between two passes was taken for a frozen host, and started the healthy time again.

## Fix

The supervisor tells a freeze by its own tick of one second. While a check takes 6 s longer than the last one did, the host gives no proof, but its healthy time goes on if the check passes.

## Cost

One wake-up a second.

## Tests

`TestOnlyAFreezeAndNotASlowCheckRestartsTheHealthyTime`. `TestALongFreezeIsNotHealthEither` is unchanged.

## Attacked

Somebody else ran the reproduction, and saw the test fail with the old rule put back.
