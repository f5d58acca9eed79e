# X-gitea. A repository that Gitea hid made a pull request count as closed

## How it showed

It was found by reading, and reproduced against a stand-in. Gitea answers 404 for a repository that the token may not see. An open proposal was then recorded as closed without
being merged, for good.

## Cause

Every 404 was taken to mean that there is no such pull request.

## Fix

After a 404 the leader asks for the repository's pull requests. If that fails too, it is trouble with the forge, and is tried again.

## Cost

One more call before a pull request is opened.

## Tests

`forge.TestARepositoryThatGiteaHidesIsNotOneWithoutThePullRequest`.

## Attacked

Somebody else read the fix and ran its test, and found no fault. No real forge was tried.
Gitea also answers 404 if only the pull requests are hidden or turned off, and that still closed the proposal. The leader now asks for the list of pull requests, and the test has that case.
Somebody else read that, and found no fault.
