# When the swarm fills every link

[The run on 20,160 hosts](two-questions-for-many-machines.md) left two things unexplained: five whole racks were late, and the leader changed with no fault in place.
Its links were slow, so that a piece took a fifth of a second. Both were followed up on one machine. Both mends later ran [on 5,040 hosts](five-thousand-hosts.md).

## The late hosts and racks

The simulator shows the tail with that run's links and 60 racks of 12 in each of four regions: 99.5% of hosts had the build after 451 s, where the real run took 460 s.
I had blamed lost packets, and then the gateways' uploads. But the model loses no packet, and the late hosts were no gateways. They took in 42 pieces in a time in which the median host took 61, and the link had room for 80.

A tier's request window is the measured rate times a queueing delay of at most half a second, and was at least two pieces within a rack and three between racks. Here that came to two or three.
Each neighbour shares its link among all who ask. So a host with two requests open got less than one with three, measured a lower rate, and stayed at two. The same happens to a rack's gateways, and then the rack is late.
This is probably also why [single hosts ended late](swarm-depth.md) in earlier runs on slow links.

Simulated, transfer only: two regions, hosts at 5 Mbit/s, 800 pieces of 128 KiB. The times are over the floor.

| Racks of a region | Least pieces in a rack, between racks | Median host | 99.5% | The latest rack's first host |
|---|---|--:|--:|--:|
| 16 of 16 hosts | 2, 3 (before) | 1.39 | 1.60 | 1.38 |
| | 3, 3 | 1.34 | 1.41 | 1.28 |
| | 4, 3 | 1.20 | 1.25 | 1.19 |
| | 5, 3 | 1.13 | 1.17 | 1.13 |
| | 6, 4 | 1.10 | 1.12 | 1.10 |
| | 12, 6 | 1.09 | 1.12 | 1.09 |
| 4 of 84 | 2, 3 | 1.37 | 1.54 | 1.33 |
| | 6, 4 | 1.09 | 1.10 | 1.08 |
| 40 of 1 | 2, 3 | 1.88 | 2.13 | 2.15 |
| | 6, 4 | 1.48 | 1.70 | 1.71 |
| | 6, 6 | 1.15 | 1.19 | 1.20 |
| 16 of 16, at 20 Mbit/s | 2, 3 | 1.11 | 1.14 | 1.11 |
| | 6, 4 | 1.11 | 1.14 | 1.11 |

The gain ends at six, which is how many neighbours a host has in its rack. So every tier now admits six pieces. At 20 Mbit/s and above the window is that large anyway, and nothing changes.
With six in a rack and four between regions, a test of a 30 Mbit/s cap saw 31.4 over three seconds, against its bound of 31. With two or six between regions it passes, so that bound is within the noise of so short a sample.

On real processes, `scenarios/servers/full-links.yaml` went from 1.75 to 1.18 times the floor for 99.5% of hosts, and from 1.23 to 1.12 for the median, in one run each on four cores that were 70% busy.
Copies between regions fell a little, from 1.42 to 1.39. With so small a build, much of that is control traffic and retransmission.

## The election

**The swarm alone did not bring one about on 64 hosts,** in three runs with links of 3 or 5 Mbit/s between regions. A large region has 32 gateways, whose connections together keep more packets in flight than such a link's
queue holds, however far TCP backs off. So I played the presumed effect instead: an idle fleet whose links between regions, of 150 ms, lose packets at random. The real run's rate of loss was not recorded.

At 5% and 10% nothing happened. From 20% there were two causes of elections.

- **TCP doubles its wait after each loss in a row,** from the round trip plus 200 ms. Two or three losses are a silence longer than Raft's timeouts.
- **The rule for [slow leaders](slow-servers.md) made it worse.** It took the latest round trip, and the leader's busy connections stall more often than its followers' idle ones. It now takes the best of the last three seconds,
  which a slow path raises and a lost packet does not. That delays the handover of a leader with slow links by those seconds.

These are sums over three fleets of 100 s each, at 25% loss, with that rule mended. Nine fleets ran at once on a busy disk, which caused some of the handovers.

| Control connections | Elections by Raft's timeouts | Handovers | Links lost by relays and stores |
|---|--:|--:|--:|
| As before | 5 | 3 | 82 |
| No doubling, and 50 ms for the 200 (chosen) | 0 | 2 | 19 |
| The same, with BBR | 1 | 5 | 72 |

- I had expected BBR to help, since it ignores loss. It did worse, perhaps because it paces a retransmission at the trickle that it has measured.
- Without the shorter wait, which needs Linux 6.15, one pair of runs showed no clear gain: 5 terms against 6 at 30% loss. So on older kernels this may mend little.
- Longer election timeouts would cost every real failover, and were not tried. Nor was marking the swarm's packets as background, which helps only on a network that is set up for it.

## Not followed up

[where-the-time-goes](where-the-time-goes.md) saw permits come late in far regions. They travel on the connections that now retransmit sooner, but that was not measured.
Its stores that sent 26 of their 40 Mbit/s on relinks were not looked into.
