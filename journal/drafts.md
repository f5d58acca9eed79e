# Drafts: chunks that leave before their build has a name

**Drafts have been removed.** 938f897 is the last commit that has them, and the files named below are in it. They ran through
the protocol, the replicated state, the leader, the cache, the stores and the simulator. They helped only a manual `ship` of a
program that takes over a second to read, and never a commit, because builders sent none.

What the removal cost, on `scenarios/slow-shipper.yaml` with 48 real hosts, a floor of 16 s and 5 s to read the program. Each
row is one run of three ships, on a busy machine:

| | staged_s | WAN copies | Copies sent by stores |
|---|--:|--:|--:|
| With drafts (e76695f) | 20.15, 19.61, 19.92 | 1.23 to 1.28 | 4.0 to 4.2 |
| Without (60ad6df) | 23.29, 23.44, 23.68 | 1.15 to 1.18 | 3.2 to 3.3 |

So such a ship takes 3.5 s longer, and sends about 7% less over the WAN. The scenarios `drafts` and `drafts-and-rollbacks` keep
their steps and faults as `slow-ships` and `slow-ships-and-rollbacks`.

## The problem that they solved

A build is named by the hash of its manifest, so `ship` read all of it before a byte moved. For 10 GB at 2,000 MB/s that is
5 s on a floor of 16. First I had the simulator read twenty times faster, to see the most that could be gained: 25.4 s
became 21.1, on 51 racks of 8.

## The options

| | Why not |
|---|---|
| Hosts take unchecked chunks, and compare their hashes when the manifest comes | One liar poisons all who fetch through it, and nobody can be blamed. The cache would give out what it has not verified. |
| The publisher signs each piece | A new kind of key, a new piece format, and no way to find a chunk on the local disk, for want of its hash. |
| One name in the swarm, and a manifest that grows | A new message through every layer, and a second way to trust a hash. |
| **A draft: an ordinary manifest, with zeros for the hashes still to come** | Chosen. |

None of the first three was built. A draft needs no change to the swarm, the formats or the signature. No bytes are known that
hash to zero, so it is never whole, and all that guards a start or a ready build holds as it was. The replicated state also keeps it
apart from the builds, so no order can name it.

## How many, and how large

**Simulated**, 51 racks of 8, seeds 1 to 3, with `DraftEnds` edited by hand:

    scripts/shrink.sh 60 cold > s.yaml
    bin/fleetwave-lab sim s.yaml --out out --rack-hosts 8 --pieces 4769 --lag 8ms

| Drafts at | staged_s | WAN copies |
|---|--:|--:|
| None | 23.97, 23.82, 24.02 | 1.03 |
| 1/3 | 20.29, 20.44, 20.35 | 1.04 |
| 1/4 | 19.80, 20.20, 19.90 | 1.04 |
| **1/9 and 1/3** | 19.40, 19.71, 19.91 | 1.05 |
| 1/16 and 1/4 | 20.10, 19.76, 19.64 | 1.04 |
| 1/27, 1/9 and 1/3 | 19.34, 19.32, 19.68 | 1.06 to 1.07 |

Each change of name costs the WAN about 0.01 copies. A third draft buys 0.2 s, which is within the spread. A first try
with 1,536 pieces and one seed put "1/16 and 1/4" 1.5 s ahead, and ahead of the bound too. That was the coarse model's noise.

A draft is sent only if the rest of the hashing is expected to take a second, so most programs never have one.

## What it gained

`staged_s`, with WAN copies in brackets. The simulated rows are one run each at 98c228a, with the flags above.

| | Without drafts | With |
|---|--:|--:|
| Simulated, 51 racks of 8 | 23.97 (1.03) | 19.68 (1.05) |
| The same with Corvane's faults | 23.90 (1.02) | 19.70 (1.04) |
| Simulated, 300 racks of 8 | 24.62 (1.03) | 20.60 (1.06) |
| **Real**, `scenarios/slow-shipper.yaml`: 48 hosts, three ships, a busy machine | 23.4, 24.1, 23.3 (1.11 to 1.13) | 20.8, 19.6, 19.4 (1.17 to 1.23) |
| That file simulated | 22.8, 22.9, 23.1 (1.04 to 1.05) | 18.6, 18.8, 18.7 (1.10 to 1.13) |

The real shipper's slow disk is a wait that the lab puts in. A change of name probably costs the WAN what is in flight at
that moment, which is a larger share of 40 MB than of 10 GB. The simulator charges nothing for reading a draft again to
upload it, since it was read seconds before.

Against the real `fleetwave ship` of 3 GB on four shared cores, the time to the first store was 10 to 19 s without drafts
and 9 to 17 s with. That shows nothing but how busy the machine was. When that shipper was killed in the middle of a draft,
its 407 MB had left the hosts after 31 s, and the stores after 61 s.

## What the handover needed

The build takes over the draft's folder by one rename, with its checksums, so nothing is read or written twice. Reading
the code showed four more things to be needed. Each has a test in `internal/distribution/cache/draft_test.go` or `internal/control/rollout`.

- **The draft must live on.** A store moves on before its peers hear of the new goal. If it then refused them, they would
  distrust it for a while, for every build. So the draft stays, as a view of its heir.
- **Deltas must be inherited too,** or hosts would pass on whole chunks in place of the deltas that they had got.
- **The rename waits for a sync that is under way.** If that fails, only the draft would learn which chunks were lost.
- **Registering a draft must not change the goal.** Registrations skip the service's queue, so an operator's rollback that
  was waiting for permits would have been rejected. The leader stages the draft, in a turn when it has nothing else to do.

The simulator's first model of this let a draft keep the pieces of a build that was removed. The build then came back whole
with no news of it, and two hosts never started it. The cache has no such path: there a view loses what its heir loses.

## Left out

Builders send no drafts, since several build at once and most of their builds are never rolled out. A rollout's figures of
where its bytes came from leave out those that came under a draft.
