# X-mimic. Another team's commit passed for the revert of a culprit

## How it showed

A commit that changed nothing in a service's `paths` said `This reverts commit` of its culprit, and copied the two lines that end Fleetwave's own reverts. The builder reported it as
the revert, and so would have pushed none. While a revert was proposed, it was enough to copy the proposal's title. Both were shown by tests, and not on a fleet.

## Cause

The fix of T17 checks what a person's revert leaves, but not what Fleetwave's own do. It knew those by their message, which anybody can write.

## Fix

That message, and a proposal's title, are believed only of a commit that changes something in the service's `paths`. Whoever can do that can also put the fault back.
Fleetwave's own empty revert is checked like a person's.

## Cost

One more git command for each of Fleetwave's reverts. A proposal that changes nothing, and whose message a squash has lost, is recognised only once the forge names its commit.

## Tests

`builder.TestACommitOutsideAServicesPathsRevertsNothingWhateverItSays` and `state.TestACommitOutsideTheServicesPathsCannotPassForAProposalByItsTitle`.

## Attacked

Somebody else broke it by combining the two. A commit with Fleetwave's last two lines was never called ignored, so that an empty revert is built, and the controllers believe the title of a commit that is not ignored.
The exception now also needs the subject of a revert that is pushed, which no proposal has: `builder.TestACommitOutsideThePathsIsIgnoredIfItCopiesBothAProposalsTitleAndARevertsLastLines`.
By reading, the controllers still build a merged proposal that changes nothing, and another team can still have its commit built for the service, which ships nothing of its own.
Another person read the last mend, and found no fault. Its test fails without it.
