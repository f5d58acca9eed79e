# A11. A kept build was checked by CRC-32, not by its hash, before it started

## How it showed

Nine bytes of a kept build were changed so that its CRCs stayed the same, and the reading before a start passed.

## Cause

That reading compared the checksums that the agent keeps in memory, to save time.

## Fix

Every reading that allows a start compares SHA-256 with the manifest. Checksums remain for serving peers, who hash what they get, and for the background check.

## Cost

0.78 s of processor time for each gigabyte, as `BenchmarkHost/verify` measured on one core of a busy machine, where the checksum alone takes 0.03 s. It is spent on up to eight cores, at each start
and each rollback. By reasoning, it is some three times that on a processor without SHA instructions. A prefetched build of 1 GB or more is still read ahead of its wave.

## Tests

`cache.TestVerifyFindsAChangeThatKeepsTheChecksums`.

## Attacked

Somebody else ran the reproduction again, read the paths that lead to a start, and measured the cost. Nothing broke.
