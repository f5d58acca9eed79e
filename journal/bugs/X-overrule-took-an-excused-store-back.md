# X-overrule. After an `overrule`, a decision that an excused store had confirmed could be lost

The fix of [X2](X2-a-silent-store-kept-the-others-from-vouching.md) caused this. Version 0.1.0 waited in the same history. That fix has since been undone, and with it the code and the tests that are described here (commit 1c577ba5).

## How it showed

In virtual time. Controller C was down, and store 1 was excused. Store 0 went down, store 1 came back, and an operator overruled B's wait. A decision was then confirmed by
store 1. A and store 1 went down, B's disk went back to before the order, and C and store 0 returned. They went on without the decision.

## Cause

An operator's order took every excused store back, although no controller was to spare. Store 0 knew nothing of that, and its mark still excused store 1.

## Fix

No order takes a store back. The rule is now the one that the model has: only a spare controller does. A single controller never has one, so it takes the stores back
at once, and in return believes no excuse when it boots. A leader that has been overruled relies on no mark, but marks every store all the same, and excuses none.

## Cost

After an `overrule` of a wait, a bare majority that has only excused stores is as in [F4](F4-no-rollback-without-stores.md), and says why. That lasts until a controller or another store is back.
If none will be, the operator must also overrule the leader, and add a store or remove the absent controller during its term. What that term confirms has no witness that a booting
controller must ask, and can be lost, as in version 0.1.0. But in that version the excused store would have made this second order needless.

A fleet that has shrunk to one controller while a store was excused waits for that store at a reboot, as it did in version 0.1.0.
After a `restore` the controllers that were left out must stay down until they have been removed, as before.

## Tests

In `consensus/excuse_test.go`, `TestAnOverruleDoesNotMakeAnExcusedStoreAWitness` and `TestASingleControllerBelievesNoExcuse` lose a decision without the fix.
`TestAnOperatorCanReplaceTheLastStoreThatIsNotExcused` has the way out.

## Attacked

A decision can still be lost if the overruled log lacks the excuse: see [X11](X11-an-overrule-loses-an-excuse.md). No fleet was found that has no way forward, but one that the documents gave failed in virtual time.
To promote a new controller in the overruled term ends that term, since the newcomer must fence the others. It works if the absent controller is removed first, and CONTROLLERS.md now says so
(`TestAnOperatorCanReplaceTheAbsentControllerWhileOnlyAnExcusedStoreIsUp`). A restore, a fleet that shrinks to one or two controllers, and the marks of an overruled leader were only read.
