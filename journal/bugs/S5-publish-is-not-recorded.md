# S5. `publish` was not in the audit record

## How it showed

A deployer published any bytes for a real commit. They ran on every host, `audit` gained nothing, and `history` said that "train" had ordered it. Anybody with a token could also enrol under that name.

## Cause

Each kind of order had to remember to record itself, and this one did not. The name was not reserved.

## Fix

The state records every order of an operator's that it carries out: in a few general words, if the order has written no sentence of its own. `publish` names the build and the commit.
Such routine entries are counted apart, so that 5,000 commits a day push no other order out. No new node can be called "train".

## Cost

A new list in the snapshot, of 30,000 entries at most: about 3 MB, and three days of CI at 5,000 commits a day. `fleetwave audit` also shows each upload of a build. A node that is already called "train" keeps its name.

## Tests

`state.TestEveryOrderThatIsCarriedOutIsInTheAuditRecord`, `state.TestRoutineOrdersDoNotPushOthersOutOfTheAuditRecord`, `breakin.TestWhoeverPublishesABuildIsInTheAuditRecord` and `breakin.TestNobodyCanTakeTheNameUnderWhichFleetwaveIsRecorded`.

## Attacked

`where` did not name the publisher, so after three days nothing did. It now does, and the test checks that. The reproduction passes.
The test of every order sends empty commands, so it passes over each kind that refuses one, and over calls that are not commands.
`breakin.TestEveryCallThatChangesAnythingIsInTheAuditRecord` makes the calls on a fleet, and fails for a new one that it does not know. It found none missing. X-churn is a related hole.
