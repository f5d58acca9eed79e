# M25. One dead host blocks a small fleet

Found by a model that read the documents.

## Why there is no fix

With one of four hosts dead, a success within 30 minutes would have 75% of them, and a success must have 99.5%. Only an exclusion or `ignore_silent` changes the count. Doing that by default would call a rollout a success although a partition hides hosts that serve the old build.

## Test

`knownbugs/run M25`.
