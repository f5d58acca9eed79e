# K22. A build lacks a tag that is pushed after its commit

Found by a model that read the code.

## Why there is no fix

In one history a tag follows the commit after any given time, and in the other none does. Until then the builder sees the same, so no wait is long enough. To build again for each tag would roll out a release that nobody has merged. `git push --atomic` sends both at once.

## Test

`knownbugs/run K22`.
