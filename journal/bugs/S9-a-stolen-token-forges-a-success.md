# S9. A stolen token for hosts forged a success, and got the secrets of another region

Closed since: every token for hosts counts them. What a large one allows is [M27](../../test/knownbugs/M27). At the time it was partly fixed: until the fleet's first success, a token that was made without `--hosts` still enrols any number of hosts.

## How it showed

With one token a thief made up 600 hosts beside 3 real ones, and a program that exits at once "succeeded on 600 of 603 hosts". A token for `tier=web` chose the region `eu-west`, and got its secret.

## Cause

A token enrolled any number of hosts, with no record. One with labels left the region, the rack and the name to the host, and secrets go by those too.

## Fix

- A token has a number of hosts. The default is 198, the most with which a success cannot do without a single real host. Hosts that have left or been retired give their places back, so an autoscaling group needs only its largest size.
- The default does not count hosts that enrol before the fleet's first success, so a new fleet can still be set up with one token. `--hosts` always counts.
- A token with labels refuses a host that would get any secret through a key which the token does not name.
- Each host's enrolment is in the audit record, among the routine entries.

No program can do more about a host that a token was meant to allow. An admin who adds a machine with a token, and a thief who makes one up with the same token, send the same bytes. So a large `--hosts` is a large trust, and
a service file that later selects such a host gives it the secret. Making the allowance of 0.5% hold for each token's hosts was rejected: one dead host from a token of its own would stop every rollout.

## Cost

To add more than 198 hosts to a working fleet with one token, give `--hosts`. A token with `--label` may have to name the region. Five new fields. Tokens of 0.1.0 keep that version's rules, for 30 days at most.

## Tests

`breakin.TestAStolenTokenCannotMakeUpEnoughHostsToOutvoteARealOne`, `breakin.TestATokenHasItsNumberOfHostsAtATime` and `breakin.TestATokenWithLabelsGetsNoSecretByWhatItLeavesOpen`.

## What is left

We counted the first hosts too, and undid that. The scenario `half-a-percent` of `check/fleet` sets up 200 hosts with one token, as version 0.1.0's guide says, and lost two of them.
That broke the promise that scripts go on working, for every large fleet, to close a hole that needs a theft before the first success. No rule keeps both:

1. An admin enrols 200 hosts with a token that has no `--hosts`. One of them is dead, and the first rollout must succeed without it.
2. The admin enrols one, and a thief makes up 199 with the same token.

The controllers see the same in both. `--hosts` is how an admin tells them apart.

## Attacked

A token that was stolen before the fleet's first success made up 210 hosts, which is enough to outvote a real one. Counting those too would stop every new fleet of over 198 hosts that is set up as 0.1.0's guide says.
By reading, the lab's `swell` enrols its hosts before any success, and so needs no number. The testbed's larger number weakens no check.
The two histories were read, and hold as long as scripts of 0.1.0 must work: any default number breaks the set-up of a larger fleet, and addresses prove nothing, since a thief chooses its own and honest hosts may share one.
A third person read that the limit goes by whether any service has a stable release, so it also lapsed once every success had been withdrawn or deleted. The state now records the first success for good:
`state.TestAFleetIsNotNewAgainOnceItsServicesHaveBeenDeleted`. A state of version 0.1.0 has had one if any service has a stable release, or a success in its history, when a newer controller first leads.
A fourth read that the record is made only while an entry is applied, and is in every snapshot, so that all controllers agree whenever each was restored. Entries of 0.1.0 never make it.
The test fails without the fix, and `explore` found no violation on 150 new seeds.
