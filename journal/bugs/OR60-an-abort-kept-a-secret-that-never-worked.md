# OR60. An abort kept a secret that had never worked

Found by a tester (a model), in "order-fixes".

## How it showed

No program got healthy with a mistyped secret. `abort` made it part of the stable release, and the service stayed down.

## Cause

The fix of SE1 took an open last wave for proof that hosts ran with its secrets.

## Fix

They are kept only if that wave has got healthy, and a hold ends only if some wave has. Orders go before the leader's own steps, so it now logs a healthy wave even while a rollback waits for permits.

## Cost

That entry can delay a rollback by one commit.

## Tests

`state.TestHostsKeepTheSecretOfARolloutThatAnOperatorEnds`.

Three cases of SE1's tests now let the wave get healthy first. None covers a wave that is only partly healthy, where the old secret still returns (ME6).
