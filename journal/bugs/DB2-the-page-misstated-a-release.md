# DB2. The page misstated what a release held

Found by a tester (a model), in "dashboard".

## How it showed

"What changed" listed a held commit as added, and the release that brought it had "0 in this rollout".

## Cause

It compared ranges of commits, and read neither `without` nor `lacks`.

## Fix

It compares the sets of commits, and names those left out in the title and in the panel.

## Cost

None.

## Tests

`web.TestThePageSaysWhatAReleaseLacks`, in Chromium against a real fleet.
