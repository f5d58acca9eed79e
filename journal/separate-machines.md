# The lab on separate machines

In `fleetwave-lab machines`, each machine runs one rack of a scenario, which is its *share*, and one *driver* plays the
steps.

One computer cannot show what many kernels, disks and clocks do. The lab had to run on separate machines, start nothing
remotely, and still end in one history that the checker can judge. The figures are in [scale-history](scale-history.md).

## One address for a rack

A machine has one address, and each of its 16 hosts needs a limit of its own, both ways. Only the last of these was built.

- Hosts on ports of the machine's address. What comes back to a connection that a host opened cannot be told by its port.
- Namespaces with NAT, or a kernel tunnel. They need modules, and rules in a machine that is not ours.
- Namespaces as on one machine, with the lab carrying packets between machines in UDP. It already carried them between
  regions. The links, limits and counters are the same code, and an address says which machine it is on.

The links between regions are left to the operator. The lab could limit them on one machine of each region, but a power
cut there would then cut the region off too.

## One clock

Wall clocks would have been simplest, but setting them wrong is one of the faults. So the driver asks each share for its
boot clock once a second. The quickest question and the quickest answer need not be of one exchange, so full queues do no
harm. With 80 ms between regions the bound was 39 or 40 ms in all four runs. Each start of a share has its own offset.

## Tokens

They were meant to be prepared as files. But a token is an entry in the log, and there is no log until the controllers
run. So each share has the admin's credential and asks for its own. Keys are prepared, because a name can enrol again
only with its old key or a token of its own, and only 10,000 tokens may be in force.

## Wrong guesses

- That one core would do for 16 hosts at 20 Mbit/s. With nothing moving but the lab's clients, 176 new connections a
  second, it was about 40% busy, and a transfer filled it. The timed runs have three.
- A share that resumed claimed a good answer at the moment that its client started. The failures after that had no excuse,
  and the first test run reported three. It claims none now.
- The verdict's time was counted back from when the driver heard the ending. In the second fault run a split kept that
  news from it, and `rollback_s` came out as 0 with 26 hosts exposed. It is now also counted forward from the rollout's
  start. Three later runs split the driver off at that moment, and gave 2.3 to 2.5 s.

## What was seen

No promise broke, and no bug in the product was found. Two things cost time on one core:

- After a power cut a host verified all the builds that it keeps at once. In the one log that I followed, with 16 hosts on
  one core, its three builds were all done after 9.2 s, and only then did it start the one that it needed. From e9ba0c0 it
  hashed that one first, until that was [removed again](cache.md#hashing-the-needed-build-first).
- On a full core, 102 starts were given up because the permit ran out first, and were tried again.

The shares' counters show each host's bytes second by second, which told where the time goes. At e3781b5, single hosts in
every far rack fell behind, and ended 5 s late. With gateway groups (c2079cc) one host was left, the same in all three
builds, 3 to 5 s late. At 10fd5f8 it was gone. [swarm-depth](swarm-depth.md) has those changes, which were made in the
simulator. The machines confirmed the gain, from 1.22 to 1.11.

## A relink of 10 GB

At 9f67a15 a relink that moved 0.8% of 10 GB took 92 s on hosts of one core, where the first ship took 197 s. The target is a third.
[The measurements](measurements-at-0.2.0.md#10-gb-and-a-relink-of-it) has the run after the work on [chains](chains.md) and on the encoder: 68 s against 162 s on
hosts of one core, and 33 s against 117 s on hosts of four. The earlier run had 108 hosts and this one 16, so they compare only roughly.

The shipper and the stores no longer matter: both stores had the relink after 9 to 14 s. The rest is the hosts', and one host of each
size was profiled.

| CPU seconds for the relink | 1 core | 4 cores |
|---|--:|--:|
| Reading the base | 6.3 | 4.7 |
| Patching | 1.8 | 1.0 |
| SHA-256 | 6.8 | 6.2 |
| Writing the build | 4.2 | 17.7 |
| Reading it back, to verify it | 5.7 | 1 or less |
| Seconds until that host had the build | 41.7 | 20.8 |

On one core the passes add up. The kernel spends about as much again outside the agent, presumably on writing back and on
evicting pages, since 20 GB pass through 4 GiB of memory. On four cores the one thread that may write a file is busy for 17.7 of 20.8 s. I
do not know why a write costs four times as much there. The first use of a page may be dear in a virtual machine.

I changed nothing. Hashing and reading back are what P2 asks for, and leaving out the second would still give 0.37. The only pass that can go is the write,
which `--build-memory` already replaces, but these hosts had too little memory for it. The ratio also says as much about the network as about
Fleetwave: the two fleets ran at the same time, on like machines, and one shipper's upload was half as fast as the other's.

## Commits and canaries

The driver could already play commits, but no scenario with canaries had been tried. Two things were wrong, both in the lab.

- The driver's last wait wanted the status to count every host, and the status leaves canaries out. It now waits for those that are counted. The
  shares still look at the canaries' programs.
- `hosts_on_bad_builds` came from the driver's own record, which has no program in it, so it was always 0. `merge` now counts it, and the switches.

A rehearsal on 16 machines, with eight hosts to each core and 80 MB, kept every promise and reverted its three bad commits. But the two machines that I looked at were 95% busy
in a transfer, which took 1.6 times the floor, and the median commit took 107 s. So `machines-day` has four hosts to a machine, and 50 MB.
On its 252 machines it kept every promise at the first try ([the measurements](measurements-at-0.2.0.md#ships-commits-and-a-dead-leader-in-one-run)), and the median machine was 42% busy.
Stores sent 3.8 copies of each ship, against 2.4 to 2.7 on up to 64 machines. I have not looked into why.

## What was not measured

For a long time, a whole run on more than 64 machines. I asked for more about every ten minutes for two hours, and got 8, 8 and 16. Later
64 were to be had, for one run without faults, which took 1.13 x the floor. Two requests for 252 were refused. A third
was granted, but the machines took ten minutes to start, which left time for one ship of the two: 1.20 x the floor, at
67b400f. I stopped the driver after it, so the result is `ok=false` and P10 is unchecked. The WAN carried 1.18 copies,
against 1.11 on 64 machines. I have not looked into why.

To give each share more peers, I put several on each machine, on different ports. 64 racks of 4 hosts on 16
machines needed no change in the lab, and took 1.13 x the floor. 252 racks of one host worked too (7cd2212), and their
records merged and passed the checker. With 40 MB they took 2.3 and 2.1 x the floor, on machines that were up to 91% busy.
The simulator gives 2.0 for that shape with 200 MB, so it is not only the CPU. I have not found the cause.

A first try of those 252 racks, with 200 MB, gave no result: the driver's machine was lost after about a minute, with
its record. I do not know why. The others were using about 1.2 GB of their memory, and so was its replacement after the
second try.
