# TR35. `merge_to_live_seconds` left out commits that were held

Found by a tester (a model), in "trains".

## How it showed

Three commits shipped, and two were counted.

## Cause

It followed the number of the newest shipped commit, which had passed the held one.

## Fix

It counts the commits of each rollout that has ended since the last scrape.

## Cost

A scrape reads all kept commits.

## Tests

`controller.TestACommitThatShipsAfterLaterOnesIsTimedToo`.
