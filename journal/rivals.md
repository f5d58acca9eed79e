# Tuning the rivals

A comparison is worth something only if the other side is at its best. `fleetwave-lab rival` gives libtorrent 2.0.8 TCP
only, no encryption, 128 KiB pieces, a request queue of 64, every peer unchoked, and a tracker that knows the racks.

Every figure here is one real run on a shared computer that was 35 to 90% busy, most of it other work. Trust large
differences only. "Calls" are the connections that one rack makes to other racks of its region, and to other regions.

## nine-regions, as it is

    fleetwave-lab rival libtorrent scenarios/nine-regions.yaml --other-racks R --other-regions W --out DIR --data /dev/shm

| Calls | Origins | Also | x floor | WAN copies | Into a rack | CPU s/GB |
|---|---|---|---|---|---|---|
| 4, 4 | 1 | default threads, 100 ms tick | 2.02 | 3.2 | 3.1 | 16.4 |
| 4, 8 | 1 | default threads | 2.01 | 4.5 | 3.3 | 15.7 |
| 4, 8 | 1 | default threads, queue 24 | 2.09 | 4.5 | 3.3 | 16.4 |
| 8, 4 | 1 | queue 24 | 2.09 | 2.9 | 3.5 | 12.5 |
| **2, 4** (the default) | 1 | | **1.77** | 4.2 | 2.8 | 10.5 |
| 1, 5 | 1 | | 1.74 | 5.0 | 2.7 | 11.8 |
| 2, 4 | 2 | | 1.52 | 3.8 | 2.6 | 10.8 |
| plain HTTP, `--size-mb 4` | 1 | | 75.6 | 16.2 | 8.1 | 12.2 |

I first guessed that the request queue was the limit. It is the rack's uplink: three copies at 200 Mbit/s take 24 s.
Hosts of one rack fetch the same piece from outside, each knowing nothing of the others. One hashing thread and two for
the disk saved about a quarter of the CPU. HTTP's CPU figure means little at 4 MB.

On a quiet machine at `050e688`, three runs with the defaults took 1.77, 1.78 and 1.80 times the floor, and left 40% of the cores idle. So the load on the shared
computer did not slow libtorrent down.

## A quarter of the size and rates, to try more

Pieces of 32 KiB, a queue of 16, one origin, four runs at once.

| Change from calls of 2 and 4 | x floor | Into a rack |
|---|---|---|
| none | 1.67 | 2.7 |
| calls 4, 4 / 2, 2 / 1, 2 | 2.01 / 1.73 / 1.96 | 3.2 / 2.4 / 1.9 |
| queue 8 / 32 | 1.70 / 1.74 | 2.7 / 2.6 |
| pieces of 16 KiB | 1.76 | 2.6 |
| 4 peers for the origin, not 9 | 1.99 | 2.7 |
| calls 2, 3 and 18 peers for the origin | 1.68 | 2.5 |
| only 3 hosts of a rack have outside peers | 2.10 to 2.27 | 1.7 to 1.9 |
| only 1 or 2 do | not done at 2.4 | |

Giving outside peers to only a few hosts of each rack (commit 8ed9b96) cut the copies and still lost, presumably because
such a host's own link must also feed its rack.

## What to quote

The experiment before the design got more out of libtorrent than this did: 1.56 to 1.67 from one origin with 2.7 WAN
copies, and 1.34 to 1.41 from two. I did not find out why; the peers, the queues and the load on the computer all differ.
So a comparison should give those figures beside the lab's own.
