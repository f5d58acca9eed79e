# Filling fast links, and waking fewer threads

`fast-links` ships 4 GB to six hosts at 5 Gbit/s, with 80 ms between regions. It took 1.83 times the floor, and now takes
1.43. [The measurements](measurements-at-0.2.0.md) has the final figures. Those below are single runs on a busy machine, with
the build cut to 2 GB (a floor of 3.2 s), unless they say otherwise. Trust their direction only.

## What one connection carries

`ss -tim` showed every connection between regions with a full send buffer of 4 MB, and delivering 420 Mbit/s.

| Step | `staged_s` | What `ss` showed next |
|---|--:|---|
| One data connection for each link | 6.9 | Full send buffers. |
| Several, called *lanes*, added while answers wait | 6.9 to 7.5 | Lanes with a small congestion window had each taken megabytes. |
| `TCP_NOTSENT_LOWAT`, and hosts use a store that is less busy than their other peers | 5.8 | Lanes waited for the receiver's window a quarter of the time. |
| The receive buffer is enlarged at the start, by a low-water mark | 5.3 | The hosts' own links were full. |
| The same with BBR in place of CUBIC (not kept) | 6.6 | A quicker start, then long queues. |

I expected lanes alone to be enough, and alone they gained nothing. Setting `SO_SNDBUF` was not tried: without root, older
kernels limit it to less than they would reach by themselves. A fixed number of lanes was not tried either, since a slow
fleet would carry hundreds of idle connections. The sender adds them, because only it sees answers waiting. Answers then
arrive out of order, so requests are numbered. That also lets a reader hand pieces to helpers when it cannot keep up.

The upload came next. On one connection the first store took 8.7 s to get 4 GB, and on four it takes 5.7 s. The first
figure may include memory that the virtual machine had never touched, which costs 4 s/GB to write. A first run on a fresh
virtual machine took 23 s for that reason, so fill its memory once before timing.

What is left above the floor is about 1 s before the hosts learn of the build (hashing, registering and starting the
rollout), and 1.6 s in which connections speed up and the last pieces pass between the hosts of a rack.

## Racks of one host

Each stripe had its own rings between racks, and a host alone in its rack is the gateway of all eight stripes. So it had 32
neighbours, and they shared its link. Now the stripes share two orders of rings. Simulated, in times the floor:

| Links between racks | 252 racks of one, 20 Mbit/s | 300 racks of one | lone-hosts |
|--:|--:|--:|--:|
| 32 | 2.09 | 1.18 | 1.16 |
| 12 | 1.12 | 1.15 | 1.12 |
| **8** | 1.12 | 1.15 | 1.12 |
| 4 | 1.10 | 1.18 | 1.14 |

## CPU: the target was missed

A profile of nine-regions put about a fifth of the agents' time in Go's scheduler and its monitor thread. `wire.BulkConn`
gathers writes, wakes a reader once for most of a piece, makes its system calls without waking the monitor, and sends
messages without a goroutine. On one machine an agent's context switches fell from 2,250 a second to 1,830, and the CPU
from 15.1 to 14.2 s/GB, in one run each. **Three alternating runs on another machine showed no gain**: 13.5 s/GB against
12.7 at 11320ea, with many other changes in between. In fast-links it fell from 8.1 to 7.6. So it is not proved that these
measures pay.

The rest is spread thinly. In shares of Fleetwave's time in nine-regions: scheduling and the monitor 20%, reading a chunk
back to serve it 14%, receiving and decrypting 13%, encrypting and sending 9%, SHA-256 8%, writing 7% and messages 6%. The
monitor is still woken by each read and write of a file. Serving recent pieces from memory is the next thing to try.

## Tried, and not kept

| Idea | Result |
|---|---|
| One thread for each agent | 12.7 s/GB against 13.0, and 0.8 s slower. |
| Announcing less often between regions, where announcements are 1.9% of the bytes | Simulated: 0.002 fewer WAN copies, and more for a relink. |
| Sparing regions that lag; other queue lengths and leads | Simulated: within the noise. In nine-regions every host must send 99% of a copy, so no link has time to spare. |

## On separate machines

Six hosts and two stores of 8 cores each, in three regions 80 ms apart, with no limit on their links. Their virtual network
gave plain TCP 1.0 to 1.3 Gbit/s in most trials, and 2.7 once. `fleetwave ship` of 2 GB succeeded in 16.8, 18.0 and 18.7 s,
and at 11320ea in 15.9, 16.2 and 16.9 s. That is about the network's rate for both. The runs did not alternate, so they
show no gain at that rate, and may show a small loss.

lone-hosts on 51 machines took 1.13 to 1.18 times the floor ([the measurements](measurements-at-0.2.0.md#separate-machines)).
