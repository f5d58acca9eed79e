# CN45. The metrics left out commits at a gate

Found by a tester (a model), in "connectors".

## How it showed

`queue_commits` and `queue_age_seconds` were 0 while a commit waited for an approval.

## Cause

They looked only at the first stage.

## Fix

`queue_commits` uses `CommitsNotYetLive`, which includes what the last stage lacks, and held commits that others have overtaken.

Giving `queue_age_seconds` the same list was tried and undone. It is the age of the oldest *queued* commit, and the alert on it in deploy/alerts.yml would have fired during every soak or closed window.

## Cost

With stages, a scrape reads all kept commits.

## Tests

`rollout.TestACommitAtAGateIsNotYetLive`.
