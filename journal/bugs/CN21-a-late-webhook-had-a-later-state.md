# CN21. A late webhook carried a later state

Found by a tester (a model), in "connectors".

## How it showed

`commit.held` came without its hold.

## Cause

The body was made from the present state at each try.

## Fix

A notice copies its commit at the end of the command that made it. A rollout's notice still only names it, since its ending is final before it is sent, and 1,000 copies of a service's settings would not fit the state's budget. A later withdrawal is left out of it.

## Cost

A copy of the commit in each such notice.

## Tests

`state.TestNoticesSayWhatTheySaidAtFirstAndOutliveTheirService`.
