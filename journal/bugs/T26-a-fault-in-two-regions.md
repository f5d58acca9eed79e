# T26. A commit that was bad in two regions was shown as an outage

## How it showed

Two groups of canaries spanned four regions. A commit was bad in the two that its own group lacked, and passed. The next commit failed there, and so did its parent beside it,
and `status` showed an incident while nothing was down.

## Cause

A fault was either confined to one region or taken to be everywhere. So with failures in two regions, the parent's pass in any region counted as a pass there.

## Fix

A fault has the set of regions in which it has shown. A release "had passed" only if it passed in a region in which it now fails, a fix must pass in one of the fault's
regions, and a trial is held in those.

## Cost

By reasoning: if groups do not span all regions, a fix may wait for a group that reaches the fault, and an outage may take one more trial to be recognised.

## Tests

`TestAFaultInTwoRegionsIsNoIncident`.

## Attacked

Somebody else read the fix and ran the reproduction again, and tried no variant.
