# How much to ask for, and of whom

A host's *window* is how much it has requested from a peer and not yet received. [swarm-depth](swarm-depth.md) explains
gateways, stripes and notes. The optimisations of system calls under "CPU" have since been [removed](one-port.md).

The early experiment had fixed windows, and they fitted one shape only. Here windows follow delay. These are the rules that
had to be added, and what showed the need. Figures are times over the floor. They are from `internal/lab/sim/swarmsim` with
a throwaway driver unless they say real, and vary by about 0.02 from one change to the next.

| What was seen | The rule | Before | After |
|---|---|--:|--:|
| One gateway filled its link from the WAN, and its rack waited on it alone | Rack, region and WAN each have their own window, and others' stripes are taken only when the backlog is short | nine-regions 1.86 | 1.21 |
| A dozen rack gateways took each new piece from one gateway | Rack gateways wait four times as long for their turn | deep-regions 1.39 | 1.24 |
| Racks with a gateway exported more than their share, and fell behind | Racks tell their progress, and those behind are spared | deep-regions 1.24 | 1.19 |
| In racks of 12, random rings met and left a host three links | A ring skips links that exist; other changes went in with it | detour 1.20 | 1.17 |
| On slow links a lead of 4 s was too few pieces to trade | The lead is at least 320 pieces | 4 racks of 16 at 40 Mbit/s: 1.37 | 1.25 |
| Stores sent 2.8 copies (real) | A host asks a store only for what no host can give | 2.80 copies (real) | 2.36 (real) |

Wrong guesses:

- I blamed wide racks on announcements, as the design did. Sending them at once gained nothing, and sending them rarely
  cost 0.05 at most.
- Sparing regions that were behind, as racks are spared, sent detour's traffic to its thin links: 1.45.
- Larger windows for hosts that were behind helped some shapes and hurt others.
- Pieces of half the size gained up to 0.04, and lost as much elsewhere. Twice the size lost 0.02 to 0.15.

## CPU

A profile of real agents put about 40% in waking and parking threads, and 9% in SHA-256.

- A reader is woken once for a whole piece, socket calls do not wake the runtime's monitor, and timers fire together. One
  agent's voluntary switches fell from 2,350 a second to 1,300.
- Peers say which announcements they wait for, and the rest travels with other notes. Messages within racks fell by
  about half.
- The goroutine that has something to write writes it. I expected a tenth from this. Real nine-regions showed no gain:
  13.3 s/GB before and 13.7 after, on two different machines.

So the figure is 13 to 14 s/GB, against libtorrent's 10.7 without TLS. Agents held to one thread gave 11.6 in one run. That
was not adopted, since a 5 Gbit/s link and the decoding of deltas need several.

## Limits

A host's cap is kept by whoever sends and by whoever asks. A WAN link's is kept by the region at its end: its importers tell
each other what they spend, so any one of them can use it all. `TestLimitsHoldAndChangeLive` holds both in the model.

In one real run of 16 hosts at 100 Mbit/s, `fleetwave limits set --host 30` in mid-transfer gave 24 to 29 Mbit/s each way on
the two hosts watched, by the kernel's counters, and lifting the caps gave 95 again. The WAN link itself was not watched.

Services that run on different hosts of a region have different gateways. Those do not hear each other, so each such group
may use the whole cap.
