# FL1. `doctor` exited with 0 when it could not read the status

Fixed. Found by a tester (a model), in "flaky".

## How it showed

A service was down, a follower was frozen, and the leader died 0.6 s into `doctor`. It exited with 0, and said that rollouts go on.

## Cause

It dropped the errors of `GetStatus` and of both calls of `ListHosts`. And "Rollouts go on" was said whatever the count of votes.

## Fix

Whatever cannot be read is a PROBLEM. Fewer votes than a majority are said to be that.

## Cost

None.

## Tests

`cli.TestDoctorNeverTakesAnUnknownStateForASoundOne`. The tester's script no longer shows it.
