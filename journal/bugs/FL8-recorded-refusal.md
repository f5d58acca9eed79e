# FL8: a recorded refusal exited with 5

**Found by** a tester (a model), in "flaky".

**How it showed.** After an attempt of unknown fate, a refused `promote` was called unknown, though the answer quoted the key's receipt.

**Cause.** The client let no refusal settle an earlier attempt.

**Fix.** The leader marks a refusal that is on record under the key, with `Fleetwave-Recorded`.

**Cost.** A new header.

**Test.** `TestARecordedRefusalSettlesEarlierAttempts`
