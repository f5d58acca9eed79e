# CN20. `delete` dropped webhooks

Found by a tester (a model), in "connectors".

## How it showed

No receiver heard of the rollout that `delete` ended, nor of what was waiting.

## Cause

`delete` emptied the outbox.

## Fix

The outbox stays, and a delivery can be recorded for a deleted service.

## Cost

A receiver that has gone for good is tried once a minute, until a service of that name is applied without it.

## Tests

`state.TestNoticesSayWhatTheySaidAtFirstAndOutliveTheirService`.
