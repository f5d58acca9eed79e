# X46. A host called its program healthy while no supervisor watched it

## How it showed

The script `blame-supervisor` ran in sixteen copies on four cores ([X43](X43-a-failing-second-host-cleared-a-build.md#an-attack-on-the-fix)). Its build kills its supervisor after a second, and yet passed the
first wave's bake of 3 s: the host was still reporting it healthy.

## Cause

When its connection to a supervisor ended, the agent went by the last state until it had another. That came only after a sweep of `/proc` and the successor's start. A successor that hung made it 10 s,
and a program that had to be drained made it the whole drain.

Proofs were not affected. Each needs a state that is newer than its challenge, and an adopted program has no healthy time until it has passed a check. But only the last wave asks for proofs.

## Fix

As soon as the connection ends, the agent takes the supervisor to be unresponsive, as it does one that has been silent for 3 s. The host then reports that the program serves, and neither that it is healthy nor that
it has failed. What follows the adoption is as before ([H3](H3-F6-killed-supervisor.md)).

## Cost

The gap in a host's health begins at the supervisor's death, and not at the adoption. Meanwhile `status` says that the supervisor does not answer. No format changes.

A supervisor that is frozen is still believed for 3 s, as [GUARANTEES.md](../../docs/GUARANTEES.md#p3-the-switch-is-atomic) says.

## Tests

`supervisor.TestNoProgramIsShownAsHealthyBetweenTwoSupervisors` holds the successor back before its first state, and fails without the fix. `reconcile/testdata/between-supervisors.txt` shows that the gap
counts against neither a stable program nor a candidate.

## Attacked

Somebody else saw the test fail without the fix, and pass 30 times with it. Nothing broke. While its supervisor counts as unresponsive a host decides nothing, so it stops no program, counts no failure and starts nothing
without a permit. Its time with nothing healthy starts again at the adoption, since an adopted program serves at once. A canary that kept its last healthy program still had it after a gap of a minute.
By reading, the leader takes the gap as it did the wait for the first check after an adoption, which a bake in an early wave may have to repeat.
