# T13. After an outage every host served a reverted commit for a minute

## How it showed

A harmful commit was live, and was reverted. An outage then failed every health check, and ended while hosts were trying their fallback. They all served
the harmful commit for about 70 s.

## Cause

The fallback was the success before the stable one, whatever it had in it. A host that had gone there waited a minute before it tried the stable release again.

## Fix

- At each success, a stage notes which of its good releases have a commit that has been reverted. The goal never names such a release as the fallback. This is
  worked out only then, because seeing a commit must not change an assignment. Hosts keep the build, so an operator's `rollback` still needs no download.
- A host on which the fallback has failed too tries the stable release as soon as the fallback works, and switches after the usual probation. Under stop-first it
  still waits, since each try is an outage there.

A host that is cut off and cannot keep the stable release alive may still start the build before it, by P4's exception.

## Cost

By reasoning: until the next success, hosts that cannot keep the revert's release alive have no fallback, and go on trying that release. `StageRecord` has a new field. It
is empty in data of version 0.1.0, so the rule holds from the next success.

## Tests

`state.TestAReleaseWithARevertedCommitIsNoFallback` and `reconcile/testdata/after-an-outage.txt`.

## Attacked

The reproduction was run again, and the code was read against a withdrawal that brings an older release back, and against builds without a commit. Nothing broke.
A second attack reverted a commit that was over 2,000 commits old, and so forgotten: the release with it became the fallback. That is mended, with a further case in the test of `state`.
