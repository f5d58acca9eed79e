# W8. A large build can start on a reading that is five minutes old

Open. It breaks B12 and D6 of [the promises](../../check/PROMISED.md).

## How it showed

By reading, and then in the tests' model of a host. A prefetched build was damaged after its reading, with its files' times unchanged, and it started.

## Cause

A build of 1 GB or more is read ahead of its wave. Just before the start, only its files' inodes and change times are compared.

## Fix

None has been tried. Reading it again before the start would add that reading to every wave, at 0.78 s of processor time for each gigabyte.

## Tests

`knownbugs/run W8`.
