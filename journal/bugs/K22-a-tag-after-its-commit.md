# K22. A build lacks a tag that is pushed after its commit

Found by a model that read the code.

## Why there is no whole fix

In one history a tag follows the commit after any given time, and in the other none does. Until then the builder sees the same, so no wait is long enough. To build again for each tag would roll out a release that nobody has merged. `git push --atomic` sends both at once.

## Test

`knownbugs/run K22`.

## A later fix

Before each build, the builder compares the repository's tags with the mirror's, and fetches if they differ. If the repository does not answer within 3 s, the build goes on.

A tag that is pushed after the build has begun is still missing, and that stays a known limit. When the build begins, a history in which the tag will come looks the same as one in which it never will.

### Its cost

One `git ls-remote` for each build that sees tags.

### Its test

`TestABuildHasTheTagsThatWerePushedBeforeItBegan`.
