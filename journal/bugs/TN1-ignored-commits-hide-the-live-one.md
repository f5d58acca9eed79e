# TN1. After 50 ignored commits, a service no longer knows its live one

Found by a tester (a model), with real git.

## How it showed

Freeing a held commit shipped its own old tree, which took live commits off the hosts. A bad commit had no parent, and so was never held.

## Cause

The judge was told of the last 50 records before the queue, and ignored commits counted among them.

## Fix

Only the service's own commits count, against that limit and the others: see [one horizon](../one-horizon.md).

## Cost

The record of commits now has gaps, so a commit from long ago is found by a binary search.

## Test

`TestIgnoredCommitsNeitherHideTheLiveOneNorPileUp`.
