# A12. One bad bit took both good builds of a `--build-memory` host

Partly fixed. Two bad blocks in an older build still take both good ones, against D68 of [the promises](../../check/PROMISED.md): `knownbugs/run A12`.

## How it showed

One bit was flipped in the build at the bottom of the chain. After a reboot neither the stable build nor the fallback could run without a network. A plain host starts the other one.

## Cause

Both builds rest on one chain, and nothing in it was redundant.

## Fix

A build that becomes a base on such a host gets parity for its record, and for its files or its link. When the cache is opened, any one block of 64 kB in each of these
is made again, and is then hashed like the rest. So after one bad sector both builds run, where a plain host has one. The background check replaces parity that is missing or damaged.

Two chains, with good builds taking turns, were the other way. Deltas come against the newest build, so the host would have had to encode its own against the one before, and write whole builds twice as often.

Damage to two blocks of the same build can still take both builds, as damage to two files can on a plain host. So can damage in the moments before the parity has been written.

## Cost

For each base, up to 128 kB more on the disk, and 4 bytes for every 64 kB. A base that is assembled is read once more, in the background. When the agent starts it reads its links once more.
All by reasoning. Version 0.1.0 ignores the new files.

## Tests

`cache.TestOneBadBitInAHostsChainCostsItNoBuild`. `cache.TestDamageTravelsUpAChainAndIsRepaired` expects one flipped bit to be left for a peer to repair, so it now removes the parity first.

## Attacked

The reproduction was run again, and nothing broke. Two bad blocks in one build were not tried, since the design cannot mend them.
The change to `TestDamageTravelsUpAChainAndIsRepaired` was read: without the parity it asserts what it did before.
