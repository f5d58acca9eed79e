# C11. Ordinary services outgrew the largest state that can be restored or sent

## How it showed

A service with 40 variables kept 13 MB of history, so 83 of them passed 1 GiB. `backup` then still said "Saved", `restore` refused the file, and a
controller with a new disk could never catch up. Nothing warned.

## Cause

Retention counted records and not bytes, and each rollout holds the settings twice. Only the receiver of a state checked its size.

## Fix

The rollouts, shipped commits and bars of all services share a budget of 256 MiB. While they are over it, the service with the most forgets the oldest
quarter of its history, down to 50 rollouts and 100 commits. A limit for each service would have been simpler, but a thousandth of the space holds only a few hours of
a busy service's commits, even in a fleet that has no other.

`backup` fails if `restore` would refuse the file, and `doctor` warns from half that size.

What the budget does not cover is bounded otherwise: a host's record takes about 150 bytes for good, so a million take 150 MB, and a service
keeps 1,000 canary runs and five good releases. A thousand services with settings of 10 KB or more each can still pass the limit with their 50 rollouts.
That is what the warning is for.

## Cost

A fleet that is over the budget keeps less history: 100 such services with 2,000 rollouts each end with a state of 271 MB.
Every 32nd command of a service measures that service's history. There are three new fields.

## Tests

`state.TestTheHistoryOfAllServicesStaysWithinItsBudget`, which `-full-size` runs with the real budget and 100 services of 2,000 rollouts;
`consensus.TestABackupThatCouldNotBeRestoredIsNotTaken`; `diagnosis.TestAStateOfHalfTheLimitIsAProblem`.

The first reproduction multiplied the size of one service by 100 or 1,000. That cannot see a shared budget, as it says itself, so the first of these tests replaces it.

## Attacked

The budget took commits that a gate must know, which brought T7 back. It now keeps them (`TestTheBudgetTakesNoCommitThatAGateMustKnow`).
The first reproduction is wrong for a shared budget, but its replacement had shipped no commits, and lacked the case of 1,000 small services. It now has both.
With commits it has been run only at its reduced size.
