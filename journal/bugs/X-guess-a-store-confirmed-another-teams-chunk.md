# X-guess. A store confirmed a deployer's guess at a chunk of another team's build

## How it showed

A manifest for one service named a chunk of another's recent build. The store had that chunk at once, and would not have asked for it.

## Cause

A store filled a new build from the last four builds of any service.

## Fix

It takes chunks only from the base, and from builds whose signature names the same service. A guess at a whole build can still be confirmed, since two teams may ship the same bytes.

## Cost

A chunk that two services share is uploaded for each. By reasoning.

## Tests

`cache.TestAStoreDoesNotShowWhetherAnotherServiceHasAChunk`.

## Attacked

By reading, naming another service's build as the base does not help, since a store ignores a base that the publisher may not read. SECURITY.md still admitted the guess at a chunk, and now admits only that at a whole build.
