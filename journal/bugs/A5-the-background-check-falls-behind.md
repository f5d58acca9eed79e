# A5. At the brief's rate of commits, the stores' background check stopped for good

## How it showed

After 60 builds of 100 MB had come and gone in 5 s, damage to the one build that was left, of 4 MB, went unnoticed. One day at 5,000 commits put the next check 115 hours away.

## Cause

Every build booked the time for its check in advance, and the booking outlived the build.

## Fix

Builds wait in one line, which a removed build leaves, and a check is paid for when it runs. It is charged for the chain that it really reads, and for each file.

## Cost

None. A round takes as long as reading what the store holds now.

## Tests

`store.TestBuildsThatHaveGoneDoNotDelayTheScrub`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke. No new case was run.
