# S9. A stolen token for hosts forged a success, and got the secrets of another region

## How it showed

With one token a thief made up 600 hosts beside 3 real ones, and a program that exits at once "succeeded on 600 of 603 hosts". A token for `tier=web` chose the region `eu-west`, and got its secret.

## Cause

A token enrolled any number of hosts, with no record. One with labels left the region, the rack and the name to the host, and secrets go by those too.

## Fix

- A token has a number of hosts. The default is 198, the most with which a success cannot do without a single real host. Hosts that have left or been retired give their places back, so an autoscaling group needs only its largest size.
- A token with labels refuses a host that would get any secret through a key which the token does not name.
- Each host's enrolment is in the audit record, among the routine entries.

No program can do more about a host that a token was meant to allow. An admin who adds a machine with a token, and a thief who makes one up with the same token, send the same bytes. So a large `--hosts` is a large trust, and
a service file that later selects such a host gives it the secret. Making the allowance of 0.5% hold for each token's hosts was rejected: one dead host from a token of its own would stop every rollout.

## Cost

To enrol more than 198 hosts with one token, give `--hosts`. So a script that sets up a large fleet needs that flag; without it, the 199th host is refused in words that say so. A token with `--label` may have to name the region. Three new fields. Tokens of 0.1.0 keep that version's rules, for 30 days at most.

## Tests

`breakin.TestAStolenTokenCannotMakeUpEnoughHostsToOutvoteARealOne`, `breakin.TestATokenStolenBeforeTheFirstSuccessCannotOutvoteARealHost`, `breakin.TestATokenHasItsNumberOfHostsAtATime` and `breakin.TestATokenWithLabelsGetsNoSecretByWhatItLeavesOpen`.

## Attacked

The first fix did not count hosts that enrolled before the fleet's first success, to spare the scripts that set up a fleet. A token that was stolen then made up 210 hosts,
which is enough to outvote a real one. That exception is gone. `TestATokenHasItsNumberOfHostsAtATime` asserted it, and now enrols its 210 hosts with `--hosts 210`.
The lab's tokens name a large number, which weakens no check.
