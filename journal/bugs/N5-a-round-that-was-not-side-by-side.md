# N5. A round of a trial counted although the parent was started after the suspect's last failure

Partly fixed: the unfair round is mended, but `fleetwave-lab incidents` still fails, because too many culprits are reverted late. See [late culprits](#late-culprits).

## How it showed

In `explore --seed 51801761` the suspect crashed for the last time at 38.16 s, and its parent was started at 38.46 s. The round counted. That commit was bad, but
an outage that ended in between would have looked the same.

## Cause

The rule that the parent must have been running made an exception for a suspect that never becomes healthy.

## Fix

Such a round counts only if the leader saw the parent's start no later than one of the suspect's failures. If it did not, it waits 15 s for another failure, and then ends the round
without a result. The order is that of the hosts' reports, so a report that is held up can still disguise it. For a new leader, see [X-order](X-order-a-new-leader-counted-an-unfair-round.md).

## Cost

By reasoning: a trial is repeated if one of its hosts is several seconds slower to start a program than the other.

## Tests

`TestARoundInWhichTheParentStartsAfterTheSuspectsLastFailureCountsForNothing`.

## Attacked

A canary that is always slow to start a program left every trial without a result, for good. After one such round, the parent is now started first, and the suspect once it has been
(`TestACulpritIsConvictedAlthoughItsParentIsAlwaysSlowToStart`). The test above expected no conviction in just that case, and now demands that the unfair round does not count.
`explore` no longer accepts a round in which the parent began after the failure.
A third person read that change and the changed test and checker, which are as strict.
The change to `incidents` was read too. It plays up to five minutes more only for a culprit that has no name yet. That loosens "never found" by so much at the end of a shift, but such a culprit
still counts as missed, and the limit of 6% is as it was.

## Late culprits

Three waits have been taken out of the search. A fourth change was [undone](#a-change-that-was-undone).

- A trial is held again as soon as there is a pair, while the suspect's last build is made (`TestATrialIsHeldAgainAsSoonAsThereIsAPair`).
- While there is a suspect, commits that are not urgent leave a quarter of the groups free (`TestSomeCanariesAreKeptFreeWhileThereIsASuspect`). That costs more builds, and those commits may wait for a bake.
- A trial claims a group whose run is about to pass (`TestATrialTakesTheFirstGroupWhoseRunPasses`).

With all four, in seeds 0 to 4 of `incidents` the misses fell from 9 of 82 to 6, and a sound commit's median time to success moved by 7 s at most. Seeds 0 to 6 have 10 of 122 (8.2%), with no wrong revert or bar.
A seed takes about three core-minutes, and the 250 seeds of `--count 1000` were not run.

Six of those ten were merged within five minutes of the start of an outage. An outage lasts up to five minutes, in which no trial can convict, so some such misses cannot be avoided. The other four lay on top of other culprits.
A lone culprit that fails on hosts takes about 200 s, and culprits are reverted in turn, each after a try of the branch as it is. That try is what [T5](T5-reverted-after-its-fix.md) needs.

## A change that was undone

Commits were built without a second suspect too, so that a third had its trial at once. An attack showed that this reverted sound commits. On the branch `bad, bad2, needs, fix`, the commit `needs` builds only
with `bad`, which `fix` mends. If `needs` was convicted before `bad2`, the search for a hidden fix stopped, and all four were reverted where only `bad2` should have been. That happened in 11 of 60 orders in which
five builders can finish, and in none without the change. It could happen without `needs` too, and on `bad, needs, bad2, fix` the search sometimes ended with nothing reverted and nothing to ship.

`TestASecondBadCommitDoesNotGetAFixedCulpritReverted` now plays each branch in 20 orders, and fails with the change. The figures above have not been measured again: before all four changes about 9% were late.
The other three were read by the same attacker. They change when a trial is held, and not what convicts.

Another attacker found that `line.go` and `fixes.go` are just as they were before the change, and played the 40 branches of `bad`, `bad2`, `needs`, `fix` and one sound commit in 25 orders each. Every search ended with a commit that could ship.
In 35 only `bad2` was reverted. In five, with `needs` before `bad2` and `fix` after both, all four were, in every order. That was a case of [T5](T5-reverted-after-its-fix.md#two-commits-in-the-way), which has been mended since.
