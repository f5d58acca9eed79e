# OP12. `doctor` passed a fleet that had just lost its majority

Fixed. Found by a tester (a model), in "operations".

## How it showed

Just after two of three controllers had died, it exited with 0.

## Cause

A dead controller was only a warning while any controller said that it led.

## Fix

Fewer votes than a majority are a PROBLEM. `doctor` first asks again until the votes and the leader agree, so one late answer does not fail it.

## Cost

None.

## Tests

`diagnosis.TestALeaderThatHasJustLostItsMajorityIsNotSound`. The tester's script no longer shows it.
