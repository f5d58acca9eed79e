# DB3. The page said that a rollback had taken effect before it had

Found by a tester (a model), in "dashboard".

## How it showed

"Runs build" the earlier one and "9 of 9" healthy, while all served the bad one.

## Cause

Those of BY11 and BY12, and a title that gave the goal as what runs.

## Fix

While `health.returning` is set the page says "Returning to" and "Rolling back", and names the hosts. The timeline's step is called "Order the rollback".

## Cost

None.

## Tests

`web.TestARollbackIsNotShownAsDoneWhileHostsServeTheBadBuild`, in Chromium against a real fleet.
