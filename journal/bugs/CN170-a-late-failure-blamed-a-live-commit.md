# CN170. A late failure from CI blamed a live commit

Found by a tester (a model), in "connectors-5".

## How it showed

A commit's job hung, and a later build took the commit to every host. The job then ran `publish --failed`, and the commit was named as a culprit.

## Cause

`publish` did not look at whether the commit had shipped.

## Fix

Such a failure goes only into the audit log.

## Cost

None.

## Test

`TestALateFailureBlamesNoCommitThatIsLive` in internal/control/rollout.
