# The simulator

120,000 hosts and 10 GB are a billion transfers of a piece, and each costs 20 to 60 µs in the swarm's own code and the model.
The problem was to do less than that without flattering. [SCALE.md](../docs/SCALE.md) has the results and the
simplifications. **Every figure here is simulated**, and is one run.

## What was kept, and what was given up

A model of flows would be fast, but it would not run the code that picks pieces, and that is the code in doubt. Fewer racks
would model away depth. So every rack stays, with 8 of its hosts: those are all doors, and have the links to other racks
that a rack of 40 has. Pieces are six times as large, and regions run side by side, 40 ms at a time.

    scripts/shrink.sh 60 pushes > s.yaml        # 51 racks; "10 cold" has 300
    bin/fleetwave-lab sim s.yaml --out out --rack-hosts 8 --pieces 1536

| Racks | Hosts in each | Pieces | Cold staged_s | WAN copies | Faulted staged_s | WAN copies |
|--:|--:|--:|--:|--:|--:|--:|
| 51 | 40 | 9,537 (exact) | 24.98 | 1.04 | 24.28 | 1.02 |
| 51 | 8 | 9,537 | 23.48 | 1.05 | 23.91 | 1.03 |
| 51 | 8 | 1,536 (the default) | 25.93 | 1.10 | 24.97 | 1.04 |
| 300 | 8 | 9,537 | 24.08 | 1.04 | | |
| 300 | 8 | 1,536 | 26.68 | 1.13 | | |

At 00e70f3. Small racks alone do flatter, by up to 1.5 s. Coarse pieces cost about 2.5 s at both sizes, since every hop takes
longer. Together they err on the slow side. 768 pieces and 4 hosts gave 29.8 s and 1.29 copies on 30 racks, which says more
about the pieces than the fleet. A service that ships only deltas gets 192 pieces: ten commits on 30 racks of 8 had a p99 of
314.60 s with those, and 314.64 s with 9,537.

## Wrong turns

**A piece as one lump.** At first a large piece crossed each link whole, and requests queued behind it. Some hosts ran at
half speed, and I began to look for the bug in the swarm. Two regions of three racks took 20.1 s, and with segments of
128 KiB or 32 KiB, 17.3 and 17.4 s. Linux queues only a burst for each socket. Now the front of a long segment moves on while
the rest follows, and short messages get in between: 17.2 s, at the lumps' price.

**One event for a batch of notes** saved only 15%, and was removed. The time goes on cache misses in each host's own state.

**Sharing the drivers with `explore`.** Those are built round random delays, stolen relays and a judge that sees everything
at once. None of that survives running regions side by side, so the simulator has its own.

## What it found

**Gateways imported what the region already had.** WAN copies grew with the fleet: 1.10 at 51 racks, 1.13 at 300 and 1.25 at
3,000. Counting the reasons showed that nine in ten duplicates were pieces held or claimed by a gateway that the importer
had come to distrust, only because it was busy. On 100 racks of 8:

| A distrusted peer's pieces are imported again | WAN copies |
|---|--:|
| At once | 1.105 |
| After one more wait | 1.079, but no gain at 300 racks |
| Only in the last 2 s | 1.047 |
| The same, or when they come to more than 1 s of transfer (kept) | 1.053 |

The last condition keeps a peer that claims to have everything from holding a region up. At 3,000 racks the change gave
1.09. Coarse pieces had exaggerated the fault: with real ones, 300 racks were at 1.04 before it. The four benchmarks did not move.

**The cold push cannot meet 1.35 x** if the shipper must read 10 GB at 2,000 MB/s first. A program that was just built may
well be in memory, and that would take 3 s off. The scenario gives a disk rate and says nothing of memory, so the 5 s stay.
