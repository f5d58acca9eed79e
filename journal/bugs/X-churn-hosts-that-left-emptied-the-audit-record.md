# X-churn. Hosts that left pushed every order out of the audit record

## How it showed

With one token that was made with `--may-leave`, 10,000 hosts enrolled and left. The record then no longer said who had made the token, or given any earlier order.
An autoscaling group does this by itself, and a thief with its token can do it on purpose.

## Cause

An enrolment was counted among the routine entries, but a departure among the orders.

## Fix

A departure is routine too.

## Cost

Hosts that come and go now push routine entries, such as `publish`, out twice as fast.

## Tests

`state.TestHostsThatComeAndGoPushNoOrderOutOfTheAuditRecord`.

## Attacked

Somebody else did the same with a token for viewers, since their enrolments counted as orders. Only those of admins and builders do now: `state.TestViewersWhoEnrolPushNoOrderOutOfTheAuditRecord`.
By reading, a host has no other way to add an entry among the orders, but with a token for its name, once.
Another person read the last mend, and found no fault. Its test fails without it.
