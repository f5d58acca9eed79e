# T14. Two broken canaries held every commit up for good

## How it showed

No program could start on the two canaries, and all other hosts were well. An incident began and never ended. Two dead canaries would not have stopped the train.

## Cause

A counted host was borrowed only if no canary of the incident's regions was reporting.

## Fix

Once canaries have been failing the stable release for 30 s, a counted host tries it beside them, and runs nothing else (`rollout/standin.go`). Its pass ends the incident, and the canaries stay doubted
until they pass a probe. That pass counts only once the canaries have failed again after it. Otherwise, at the end of a real outage, the train could leave with an untried commit.

Under settings that have yet to ship, nothing had passed on the broken canaries, so there was not even an incident. They now try the stable release between two tries of such a commit.

## Cost

By reasoning: in every outage of over 30 s, one counted host keeps starting the stable build beside its running program. With `stop-first` that stops a healthy program, so it waits ten minutes.

## Tests

`TestBrokenCanariesHoldTheTrainUpOnlyUntilACountedHostHasPassed`, and `TestNoCommitGetsPastTheCanariesAtTheEndOfALongOutage` for the end of a real outage.

## Attacked

Three changes of leader while a host is borrowed did not break it (`TestBrokenCanariesAreFoundOutAcrossChangesOfLeader`). Stages were not tried.
