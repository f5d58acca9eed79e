# CN72. Hosts fall back to a commit that a force push has dropped

Found by a tester (a model), in "connectors".

## How it showed

Its replacement went live, and later could not stay alive. Every host then ran the dropped commit.

## Cause

The rule for fallbacks knew only of reverts.

## Fix

It passes over a release whose commit has been dropped too.

## Cost

After any rewrite of live commits, even a rewording, hosts have no fallback until the second success.

## Test

`TestNoFallbackHasADroppedCommit` in internal/control/state.
