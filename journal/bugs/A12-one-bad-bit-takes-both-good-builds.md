# A12. One bad bit took both good builds of a `--build-memory` host

## How it showed

One bit was flipped in the build at the bottom of the chain. After a reboot neither the stable build nor the fallback could run without a network. A plain host starts the other one.

## Cause

Both builds rest on one chain, and nothing in it was redundant.

## Fix

A build that becomes a base on such a host gets a *mirror*: a second copy of its record, and of its files or its link, in a folder of its own. When the cache is opened, whatever is wrong
or missing in the build is taken from there, block by block, and is then hashed like the rest. So any damage to one base, up to the loss of its folder, costs no build. Damage to the newest build
costs only that one. The background check reads the mirrors too, and replaces one that is missing or damaged.

The first fix was parity, which made one block of 64 kB in each build again. Two bad blocks still took both builds, and more parity would only have moved that limit. The mirror replaces it.

Two chains, with good builds taking turns, were another way. Deltas come against the newest build, so the host would have had to encode its own against the one before.
To keep one of the two good builds whole would write every second build whole.

Damage to the same block of a base and of its mirror still takes both builds, as damage to two builds does on a plain host. So does damage to a base that has no mirror: in the moments
before that has been written, or on a disk that is short of room, since mirrors give way to a build that would not fit otherwise. A disk that takes no writes cannot be mended from a mirror.

## Cost

A base takes twice the room, and is written twice, in the background. By reasoning that should take `host_written_copies` from 0.16 to about 0.32, or 0.69 with the shorter chains of [H16](H16-reboot-with-build-memory.md), where the target is 0.3 and a plain host has 1.05.
A host whose memory is too short can write more than a plain one: the lab's `host-memory-short` gave 1.36 in one run.
The background check takes twice as long to go round. When the agent starts it reads its links once more.

## Tests

`cache.TestAnyDamageToOneBaseCostsAHostNoBuild` has the reproduction's two bad blocks, and four worse cases, for each base of two chains. The other tests in `mirror_test.go` cover a mirror's life.
`cache.TestOneBadBitInAHostsChainCostsItNoBuild`. `cache.TestDamageTravelsUpAChainAndIsRepaired` expects damage to be left for a peer to repair, so it removes the mirrors first.
The mirrors hid the planted bug `leave-the-pieces-unsynced`, which now leaves links without one.

## Attacked

With parity, the reproduction was run again, and nothing broke. Two bad blocks in one build were not tried, since that design could not mend them.
The change to `TestDamageTravelsUpAChainAndIsRepaired` was read: without the parity it asserts what it did before.

Somebody else attacked the mirrors. A fetch, an assembly and a clean-up were stopped at each of their 108 steps, with the newest mirror whole, cut short or half zeroed. No build was lost, and nothing was left over.
Version 0.1.0 removes the mirrors as unknown folders. Three things broke, and are mended:

- Mirrors gave way only when a build was admitted. If the disk filled after that, the build stayed stuck beside them: `cache.TestMirrorsGiveWayToABuildThatHasBegun`.
- A purge of the package left every mirror on the disk. That was mended with X10.
- A folder with a parity file and a damaged record was never removed: `cache.TestADamagedBuildWithParityFilesIsRemoved`.

The changes to `chain_test.go` assert what they did before. The planted bug is caught, and its edit to the mirrors alone breaks no promise. With the mirrors left in, it still fails six of the cache's own tests.

Another read these mends, and their tests pass without root, and with the race detector on a busy core. By reading, mirrors give way if that leaves room for one more chunk and the usual 16 MB to spare.
So they can go for a build that still does not fit, and small ones stay on a disk that is quite full.
