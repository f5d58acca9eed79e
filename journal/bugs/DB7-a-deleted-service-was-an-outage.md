# DB7. A deleted service's open page reported an outage

Found by a tester (a model), in "dashboard".

## How it showed

It turned Stale.

## Cause

The page took its age from the service's own status, of which no more came.

## Fix

It drops that status when the list of services lacks the service.

## Cost

None.

## Tests

`web.TestARollbackIsNotShownAsDoneWhileHostsServeTheBadBuild`, in Chromium against a real fleet.
