# Why CI fails now and then

## Leads

- `backup` is not retried across an election. It failed so twice, once while an order beside it succeeded. No script makes that repeat.
- `rollback` does not say that it has frozen the service if the leader is lost just after the order. `promote` exits with 5 for a refusal that is certain. Each was seen once.
- operator/diagnosis/nodes.go:156 says "Rollouts go on" whatever the count of votes. It was seen once, with 1 of 3.
- A new leader shows "0/3" healthy for a moment. A script that reads one status can meet that.
- A health command costs about 13 ms of processor time for each check, even if it is only `true`.
