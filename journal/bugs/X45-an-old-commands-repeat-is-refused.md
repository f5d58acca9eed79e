# X45. A repeat by the command of version 0.1.0 is refused as another order

Open. It breaks D31 of [the promises](../../test/check/PROMISED.md), and is a price of [O2](O2-F1-one-key-two-orders.md)'s fix.

## How it showed

In the scenario `new-version` of check/fleet, with the seed 10303, the controllers had been upgraded and the command had not. `resume app` succeeded, and another rollout began.
The same command with the same key then exited with 4, and said that the key belonged to an order which had been carried out. Nothing was done twice.

## Cause

The command looks up the service's newest rollout, and sends its id. Only this version adds that the operator named a service. `pause`, `promote` and `abort` do the same.

## Why there is no fix

`abort app --key k` has ended one rollout, and a second is running.

1. The same command is run again. It must get the first answer, and exit with 0.
2. Somebody runs `abort` with the second rollout's id and that key. To exit with 0 would say that the rollout had been aborted, while it goes on. That is O2.

The command of 0.1.0 sends the same bytes in both. The refusal does less harm, and its words are true. Upgrading the command ends this. A second reader agreed that the two cannot be told apart.

## Tests

`knownbugs/run X45`.
