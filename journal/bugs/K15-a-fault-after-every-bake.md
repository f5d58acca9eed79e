# K15. A fault that shows after every bake reaches the fallback too (also M35)

Found by a model that read the journal.

## Why there is no fix

In one history the build fails just after the longest watch, or in something that no check looks at, and in the other never. Every report is the same until then, and the second must ship within 30 minutes. A longer watch only moves the limit.

A fault within two bakes is now found on canaries: see [thirty-minutes](../thirty-minutes.md). It has not been tried to watch later stages for an abandoned build, to keep that watch across leaders, or to judge traffic by default.

## Test

`knownbugs/run K15`.
