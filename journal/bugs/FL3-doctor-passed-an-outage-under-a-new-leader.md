# FL3. `doctor` exited with 0 in a total outage, if the leader was new

Fixed. Found by a tester (a model), in "flaky".

## How it showed

A service was down on every host, and the leader died. For 6 s `doctor` gave only warnings.

## Cause

"Not known yet" was a warning, and so counted as sound.

## Fix

`doctor` waits while a majority elects its leader, or that one has yet to hear the nodes whose silence would matter. If that outlasts its patience, the state is unknown, which is a PROBLEM.
Making the warning a PROBLEM at once was the other option. It would fail a sound fleet at every election.

## Cost

During an election `doctor` takes some seconds longer.

## Tests

`cli.TestDoctorNeverTakesAnUnknownStateForASoundOne`. The tester's script no longer shows it.
