# X21. A published build counts as lost while its buckets are out of reach

Open. It breaks D45 of [the promises](../../check/PROMISED.md).

## How it showed

By reading, and then by giving a leader the inventories of such stores. Two minutes later other bytes were accepted for the commit. It is what
[X-lost](X-lost-a-published-build-replaced-too-soon.md) has left.

## Cause

A store with an empty disk that cannot list its bucket names no builds, like one that has none.

## Fix

None has been tried. The leader could count a store that says that it is failing as absent for the builds that it last held.

## Tests

`knownbugs/run X21`.
