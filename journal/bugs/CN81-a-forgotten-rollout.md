# CN81. A forgotten rollout gave an empty webhook, and exit 5 for ever

Found by a tester (a model), in "connectors-2".

## How it showed

After 2,000 rollouts, the oldest webhook had only its type, and a repeat of its `ship --key` said "unknown".

## Cause

Notices and receipts have only the rollout's id.

## Fix

Such a notice becomes `webhooks.dropped`. The repeat is refused, with the words that the order was carried out and in which rollout.

## Cost

None.

## Tests

`state.TestAForgottenRolloutLeavesNoEmptyNoticeAndNoKeyInDoubt`.
