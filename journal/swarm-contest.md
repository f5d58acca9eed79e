# Who asks whom: the contest

The *swarm* is how hosts fetch a build from each other. A *border* is the edge of a rack or a region. A build's pieces
are divided into *stripes*, and a host *claims* a piece to tell its neighbours that it will bring it across a border.

On these fleets every host must send about as much as it receives, so no link may idle, and a piece should cross each
border once. Four ways to choose peers were built behind the same connections and cache. Ownership with claims won.

| Contender | Commit | The idea |
|---|---|---|
| Ownership with claims | `650828e` | A mesh in the rack. Each stripe of pieces has an owner at each border, and the next in line takes over. |
| Rarest first, near first | `d600333` | No owners. A host imports whatever no nearer neighbour has. |
| A tracker in each region | `dc2286a` | As in Meta's Owl: one host hears what all have, and assigns each piece's source. |
| Trees | `177fcf9` | Each stripe has a fixed tree in which no host sends more than it receives. The mesh is the fallback. |

## Real runs

    fleetwave-lab run scenarios/NAME.yaml --out DIR --data /dev/shm/x

One run each, on an otherwise idle machine of 32 cores. Times are `staged_s` over the floor.

| | nine-regions | WAN | Rack | CPU s/GB | wide-racks | WAN | Rack | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Ownership | 1.35 (cold) | 1.06 | 1.09 | 20.4 (cold) | **1.23** | 1.05 | 1.09 | 14.3 |
| Rarest first | 1.17 | 2.22 | 1.79 | 14.4 | 2.28 | 3.88 | 7.35 | 21.2 |
| Tracker | 1.52 | 1.06 | 1.04 | 14.9 | 1.28 | 1.10 | 1.08 | 13.8 |
| Trees | 1.43 | 1.05 | 1.03 | 15.6 | 1.36 | 1.03 | 1.03 | 15.5 |

"Cold" was the first run on a new virtual machine. Each such run has cost 5 to 7 s/GB more and filled the cores, probably
for memory that is touched for the first time. That commit was not run again; the next one that was gave 1.18.

## Simulated

The same four over `internal/lab/sim/swarmsim`, transfer only, from a throwaway driver. "Uneven" has regions of 3x11, 1x3,
5x5, 1x1, 2x20 and 4x2 hosts. "Frozen" is nine-regions with the busiest host of two regions stopped after 4 s.

| | nine-regions | wide-racks | deep-regions | detour | Uneven | Frozen |
|---|--:|--:|--:|--:|--:|--:|
| Ownership | 1.13 | 1.19 | 1.21 | 1.20 | 1.33 | 1.20 |
| Rarest first | 1.20 | 2.28 | 2.04 | 1.33 | 1.34 | 1.17 |
| Tracker | 1.39 | 1.34 | 1.90 | 1.50 | 2.08 | never |
| Trees | 1.47 | 1.24 | 1.30 | 1.45 | 1.33 | 1.59 |

The contest was not even: ownership had many rounds of tuning, trees a few, and the other two none.

- **Rarest first** is as quick as any where the WAN has room for two copies, and fails where it has not.
- **The tracker** moves few bytes. It handles every piece of every host, which one process cannot do for 24,000 hosts, and
  this one has no successor.
- **Trees** were my bet, and I expected 1.06. With no fallback at all and two stripes they did fill every link, but queues
  built up at each hop, and nine-regions still took 1.16. With the fallback it was worse: a tree has no capacity to spare,
  so each request that left it made another stripe late, and the origin was buried. I tried them only with requests, not pushed.

## Where the winner stands

Real. The median of three runs, with the worst in brackets. A first, cold run was made and left out each time.

| Scenario | Commit | `staged_s` | x floor | `seconds` | WAN | Rack | Stores | CPU s/GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| nine-regions | `5d45832` | 19.17 (19.39) | 1.20 (1.21) | 19.56 (19.80) | 1.05 (1.05) | 1.06 (1.06) | 2.36 (2.49) | 13.9 (14.3) |
| nine-regions | `92c36ec` | 18.97 (19.02) | 1.19 (1.19) | 19.34 (19.36) | 1.05 (1.05) | 1.06 (1.06) | 2.80 (2.81) | 13.7 (13.8) |
| wide-racks | `92c36ec` | 19.53 (19.71) | 1.22 (1.23) | 19.78 (20.02) | 1.05 (1.05) | 1.08 (1.09) | 2.86 (2.99) | 13.0 (13.8) |
| deep-regions | `92c36ec` | 20.05 (20.39) | 1.25 (1.28) | 20.24 (20.61) | 1.05 (1.07) | 1.04 (1.04) | 3.18 (3.21) | 13.3 (13.3) |
| detour | `92c36ec` | 18.66 (18.88) | 1.17 (1.18) | 19.06 (19.31) | 1.05 (1.05) | 1.05 (1.05) | 2.96 (2.97) | 12.7 (12.9) |
| stragglers, step 1 | `92c36ec` | 24.51 (25.34) | 1.53 (1.58) | 25.60 (25.63) | 1.18 (1.19) | 1.13 (1.14) | 2.75 (2.91) | 30.3 (30.4) |
| stragglers, step 2 | `92c36ec` | 26.97 (27.72) | 1.69 (1.73) | 27.57 (28.06) | 1.20 (1.21) | 1.15 (1.16) | 2.96 (2.98) | 38.7 (38.7) |

`5d45832` spares the stores. One run each there gave 1.24 for wide-racks, 1.21 for deep-regions and 1.17 for detour. The
faulted step of stragglers took 1.08 times the undisturbed one (1.10 at worst).

What is missed, and why:

- **1.10 x floor.** In nine-regions the median host has the build 17.5 s after it hears of it, and the last 0.6 s later.
  Another 0.8 s or so passes outside the swarm. Where the WAN is no faster than a host, as in wide-racks, the far region also
  trails the link by the backlog that a mesh needs to keep busy: 1 to 2 s.
- **Store copies of 2.3,** narrowly. Each store feeds its own region, and the origin sends the first copy abroad.
- **libtorrent's 10.7 CPU s/GB.** See [swarm-pacing](swarm-pacing.md).
- **stragglers** keeps all 32 cores 95% busy, so its times are the machine's.
- **Odd shapes.** The uneven fleet took 1.27 and 1.42 in two real runs; in the second its region of one host came last.
  With a store and rack uplinks no faster than a host the model gives 1.63, since far regions take from the origin what its
  own region needs.
