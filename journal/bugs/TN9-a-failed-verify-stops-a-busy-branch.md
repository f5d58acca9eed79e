# TN9. A commit that fails `verify` stops a busy branch

Found by a tester (a model), in plain use.

## How it showed

While other commits kept merging, one that failed `verify`, or whose build was killed, was never held, and nothing shipped.

## Cause

A builder reported such a failure only when the same commit had failed on it before. On a busy branch it always got a newer commit first.

## Fix

The first failure is reported too, marked as unclear. See [unclear failures](../unclear-failures.md).

## Cost

An accident on a builder now costs its commit a round.

## Test

`TestEachNewCommitWithAnUnclearFaultIsReported`.
