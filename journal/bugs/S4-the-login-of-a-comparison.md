# S4. The password of a comparison's Prometheus reached viewers, relays and webhooks

## How it showed

A login in `rollout.compare[].prometheus` was in `GetService`, in every rollout's record, in the status that relays get, and in every webhook. A webhook that failed also put its address, with the user,
into the leader's log, and a password with an unescaped slash was not hidden anywhere.

## Cause

Logins were hidden in two named fields, as one answer was made. Each rollout copied the whole policy, and rollouts are shown in many places.

## Fix

A rollout's record never has a login, so nothing that shows one can leak it. The running rollout's logins are kept beside it, where only the leader reads them. Records that 0.1.0 wrote are
cleaned when they are loaded. `fleet/logins.go` is the one place that knows which addresses a service file has, and errors of HTTP requests lose their address.

## Cost

One new field in the snapshot. Whoever could see a login before still knows it, so change it.

## Tests

`breakin.TestTheLoginOfAComparisonReachesOnlyItsPrometheus`, `fleet.TestOnlyTheLoginOfAnAddressIsHidden` and `fleet.TestAFailedRequestIsDescribedWithoutItsAddress`.

## Attacked

A backup still had every login in the clear. Such addresses, and those of webhooks, are now encrypted where they stand, so the format is unchanged (the script `restore-day-one`, `breakin.TestABackupShowsNoLogin`), with the fleet's first key, so that an identity folder from the first day can still restore it.
The cost is that a rotation does not keep a thief of older keys from reading them in a later backup, and that 0.1.0 restores them as addresses that lead nowhere. By reading, no other message has a policy, and a comparison's errors have no address.
