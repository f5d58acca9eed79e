# M43. Records were bounded by counts that did not suit the rate

Found by a model that compared the manual with the code.

## How it showed

At 5,000 commits a day, a key was forgotten after two days, and a webhook dropped after five hours.

## Cause

The bounds were counts.

## Fix

Keys last a week, up to 40,000, and webhooks a day, up to 10,000. The former counts stay as the least that is kept. The audit record already protects 90 days. It, `history` and `commits` say when their lists are cut.

Histories still shrink to fit 256 MiB, and keys still rotate only 29 times, which is refused in so many words.

## Cost

Up to four times as many receipts in the state. With 40,000 in place of 10,000, `BenchmarkWithAFullHistory` decides a tick in 8.3 ms and not 5.8, and decides and applies an order in 34 ms and not 20. Each is one short run, on four cores of a busy machine.

## Tests

`state.TestAKeyLastsAWeekAt5000OrdersADay`, `state.TestAWebhookWaitsADayAt5000ADay`.
