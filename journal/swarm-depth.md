# Why the swarm slowed as regions grew

In the swarm, a *gateway* is a host that brings (*imports*) pieces into its region, and a *rack gateway* brings them
into its rack. Each is responsible for a *stripe* of the pieces. A *note* is a small message that says which pieces a
host has or is fetching.

Simulated, `machines-16`, `-64` and `-252` took 1.18, 1.25 and 1.36 x the floor. I expected the hops between racks to be the
cause. It was mostly the first hop, and the shape of the links inside a rack.

Figures are times over the floor. They are **simulated** unless they say real. "Transfer only" is `internal/lab/sim/swarmsim`
under a throwaway driver, one to three layouts each; those vary by about 0.01, and by 0.03 on small racks. "2x12x12" is
regions, racks and hosts, at the rates of `machines-64` and with 763 pieces.

## Where the time went

Every host must send as much as it receives, and its link in is no faster than the floor. So lag is never made up: a host
ends as late as its link was ever idle. The driver logged each piece's arrival, each note, and each link's use.

- **Pieces queued at their gateway.** In 2x12x12 a piece was 3.1 s old when it reached the first rack gateway past its
  gateway. Each later hop added 0.7 s or less. TCP shares a link evenly among those who ask, and a dozen always asked a
  gateway. So each neighbour got about 1/11 of its link, while a stripe is 1/8. Gateways' racks also exported up to 1.5
  copies, and ended last.
- **Hosts with few links drifted behind.** In racks of 16 they had 6 to 10, and rack gateways more. The last host of
  each run had 6.
- **In racks of 40, rack gateways fed each other first.** Their links were full while the other hosts' stood at half.
- **At 5 Gbit/s depth hardly matters.** With the changes below, a hop is 0.06 s. Far regions lose 0.55 s before their first
  piece, to round trips and TCP's slow start.

## What was kept

| Change | Transfer only | Before | After |
|---|---|--:|--:|
| The gateways form two *groups*, which divide each stripe, and four from 32 racks | 2x12x12 | 1.24 | 1.19 |
| | 2x63x8 | 1.31 | 1.24 |
| Four gateway groups, against two | 2x63x16, 1,526 pieces | 1.19 | 1.16 |
| Racks are regular graphs. Links that are there for claims are *quiet*, and carry no pieces | 1x4x16, 1,526 pieces | 1.13 | 1.08 |
| | wide-racks | 1.20 | 1.16 |
| Six links in a rack and not eight, with deeper windows | nine-regions | 1.13 | 1.11 |
| Gateways import beside their store at first | deep-regions | 1.18 | 1.16 |
| A rack that lags is left alone for a while before it is asked | deep-regions, whole `sim` | 1.18 | 1.16 |
| A store serves two gateway groups in other regions, and not one | nine-regions, whole `sim` | 1.16 | 1.13 |

Some of those broke something, and needed another rule:

- With deeper windows, 1.17 copies entered a rack, and a test failed. Rack gateways counted their turn from when the
  *store* had a piece, so all found it due at once. They now count from when a host has it, and the test passes
  unchanged.
- A quiet gateway that crawled was never asked, so never distrusted, and its region waited for it: 1.49 with 2% of hosts
  faulty. Now it is asked if it is far behind, or near the end: 1.21. The old design took 1.33.
- In a region of two racks, each gateway group at first had a rack to itself, and would have died with it. Gateway
  groups now span racks.
- With two gateway groups served in other regions, real stores sent as much as before, 2.57 copies. Gateways now import
  beside their store for a quarter of the build and not a hundredth: 2.32.
- More gateways sent more news over the WAN: 0.017 copies for a small delta, up from 0.011. Sent less often, 0.013.

## What was not

| Tried, transfer only | Result |
|---|---|
| More links in a rack: 12 or 16, not 8 | 1.12 and 1.15, against 1.10. Four links were as good on wide racks, but left a tail on nine-regions. |
| More links between racks: 6, 8 or 12, not 4 | Within the noise at 6, then worse, and more messages. |
| Eight gateway groups | Worse on slow links (1.26 against 1.25 for four), where 64 gateways share a store. A little better at 5 Gbit/s, in one run. |
| A window of at least 3 or 4 pieces for imports | Up to 0.11 worse. A connection's share does not grow with its window. |
| Only some hosts of a rack may ask for a rare piece; they rest a slow peer, or spare a gateway | No steady gain. Sparing gateways took nine-regions to 1.36. |
| Hosts that are ahead ask for less | No gain. |
| Larger first windows over the WAN | No steady gain. TCP is what starts slowly. |
| Announcing eight times as often | 0.01 better, for twice the messages. |
| A model in which exports and notes jump the sender's queue | The largest gain of all: the median host of 2x12x12 went from 1.21 to 1.09. It needs priorities in the kernel's queue, which the lab's links lack. Not built. |

## Where it stands

    bin/fleetwave-lab sim scenarios/NAME.yaml --out DIR

| Simulated, one run each | Before | After, at `fd875c0` | WAN copies, before | After |
|---|--:|--:|--:|--:|
| machines-16 | 1.19 | 1.08 | 1.04 | 1.05 |
| machines-64 (its second ship took 1.12) | 1.25 | 1.09 | | 1.05 |
| machines-252 | 1.36 | 1.12 | | 1.07 |
| nine-regions | 1.16 | 1.14 | 1.04 | 1.05 |
| wide-racks | 1.19 | 1.14 | 1.03 | 1.05 |
| deep-regions | 1.26 | 1.16 | 1.03 | 1.04 |
| detour | 1.17 | 1.16 | 1.04 | 1.05 |
| stragglers, then with its faults | 1.23, 1.33 | 1.17, 1.24 | 1.05, 1.06 | 1.07, 1.09 |
| `shrink.sh 60 cold`, `--pieces 4769` | 1.28 | 1.21 | 1.03 | 1.05 |

**Real**, one run each, on a machine that others kept busy. Each pair is before and after.

| | x floor | WAN copies | Copies per rack | Store copies | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| Three of nine-regions' regions | 1.16, 1.12 | 1.06, 1.09 | 1.07, 1.05 | 2.32, 2.21 | 10.8, 10.7 |
| deep-regions with 7 racks in each | 1.18, 1.15 | 1.05, 1.06 | 1.05, 1.04 | 2.42, 2.35 | 11.0, 10.5 |
| wide-racks with one rack of 28 in each | 1.16, 1.14 | 1.04, 1.05 | 1.07, 1.04 | 1.95, 1.88 | 10.5, 10.1 |
| nine-regions at 40 Mbit/s | 1.15, 1.13 | 1.06, 1.08 | 1.07, 1.07 | 2.55, 2.31 | 13.9, 13.5 |

Two more runs of the last, one commit earlier, gave 1.12 and 1.19. In the second a single host ended 1.8 s after all others.

## What it costs, and what is left

- **WAN copies rose by 0.01 to 0.04.** There are more links to carry notes, and a store and its gateways race for the first
  pieces. On very slow links it is more: deep-regions at 15 Mbit/s with 50 MB went from 1.10 to 1.17 in one real run of an
  earlier form, on an overloaded machine. Many connections then share a queue of a few packets, which the model does not drop.
- **Gateway groups do not hear each other.** Each keeps to its share of a WAN cap, so if one is idle the cap is not
  filled. If a whole gateway group dies and no new layout comes, the other takes over only when it starves: 2.5 x floor
  in `gateway_groups_test.go`.
- **Hosts of an older version ignored the groups,** so during an upgrade each group was expected to import everything.
- **Single hosts still end late,** by 0.05 to 0.15 of the floor, in real runs too. The cause has not been found.
- **Slow hosts can hold up whole racks** by 1 to 3 s in Corvane's faulted push, when its pieces are doubled (at `c2079cc`).
  With exact pieces the faults cost 1 s. Slow rack gateways may be trusted again near the end; that has not been traced.
