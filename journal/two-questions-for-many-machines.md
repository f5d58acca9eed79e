# Two questions for many machines

These were written down before any machine was borrowed. [separate-machines](separate-machines.md) says how the lab runs on them.
The runs were made with work that was later [set aside](work-set-aside.md), and the commits named below are from that work. [full-links](full-links.md) follows up the late racks and the election.

## The questions

**1. Does the whole system stay flat beyond 4,032 full hosts?** A ship of 200 MB took 1.10 times the floor on 128 hosts, 1.13 on 1,024 and 1.20 on
4,032, and the copies into each region rose from 1.09 to 1.18. The last of those runs was cut short ([scale-history](scale-history.md#real-separate-machines)).
Everything larger has had stand-ins for hosts, or has been simulated. One computer cannot answer: a full host takes some 35 threads, so it holds under 1,000.

`scenarios/machines-20000.yaml` asks it of 20,000. The answer is yes if the ship takes at most 1.25 times the floor, with at most 1.2 copies into each region, and
if the checker then passes a stream of commits, some of them bad, in which the leader, a rack's power and a region are lost.

**2. Do the costs hold with builds of gigabytes?** Every figure for a stream of such commits is the simulator's. On one computer the hosts share their processors, memory
and disk, which are just the costs in question.

`scenarios/machines-gigabytes.yaml` plays one on 21 machines, with real power cuts. The simulator's times from merge to healthy must come within 15% of the real
ones, or it must be corrected.

## The answers

1. **The answers stay right, but the time is not flat, and both targets are missed.** On 20,160 hosts the ship took 1.44 times the floor, with 1.44 copies for each region.
   On the same links 640 hosts took 1.31 and 1.26. The checker passed.
2. **The costs of a commit hold, and that of a reboot did not.** The simulator's median was 4% low, and its slowest commit 19.5%. It kept a host's builds in memory through a
   power cut. Corrected, it is 4% and 11% low, against the run that showed the fault. No second run has tested that.

Each figure is from one run. The machines were virtual, their network ran through tunnels on their own cores, and their processors could differ by a factor of 2.
A power cut killed every process and dropped the unsynced writes of one volume of 8 GiB, but did not restart the kernel. What did not fit there was only killed.

## Every run

| Where | What | The product's commit | Core-hours | Result |
|---|---|---|--:|---|
| One computer | `machines-gigabytes` cut to 15 hosts and 50 MB, with three shares killed | ad394778 | | Passed |
| One computer | `machines-20000` cut to 52 hosts and 20 MB, with two shares killed and a region cut off | ad394778 | | Passed, with [one very slow ship](#not-explained) |
| One computer | Two short runs, to try new places for builders and servers | ad394778, 7851f301 | | Passed |
| 21 machines of 4 or 8 cores | `machines-gigabytes` | ad394778 | 33 | Passed |
| 12 machines, all but one of 3 cores | `machines-20000` cut to 960 hosts, with the servers among them | d04a52f1 | 5 | **Failed.** Its first build took 257 s, and I stopped it. |
| 8 machines of 8 cores, and 13 for servers | The two ships of `machines-20000`, on 640 hosts | 7851f301 | 16 | Passed |
| 240 machines of 5 cores, and 13 for servers | `machines-20000` | 7851f301 | 460 | Passed, and missed its targets |

The last two had the lab's changes up to 5f0852f9. Fixes of the product that came after 7851f301 have not run on separate machines.

## 20,160 hosts

### Making them fit

- **Disks.** A machine has 32 GiB, so 84 hosts can hold one build of 200 MB and not two. A fresh build may now have a size of its own, and all the others are 2 MB.
- **Processors.** A host costs 34 to 38 CPU s/GB on slow links. So hosts have 5 Mbit/s, where earlier runs had 20, and **the ratios of the two do not compare**. The run on 640 is the one to compare with.
- **The lab's own work.** Each host's client asks once a second, and not eleven times, so a shorter gap in service could go unseen. A share also reads its processes less often.
- **Servers.** A relay of 2,520 hosts cannot live on a host's link, so servers have 1 Gbit/s. All that they send between regions still crosses the links of 10 Mbit/s.
- **Records.** A rack's is under 1 MB with `xz`. They came to 940 MB unpacked, and were merged and checked in 48 s.

**My wrong guess** was that three cores would do for 80 hosts and a controller. Five of the twelve machines lost over half their processor time to their neighbours. When
all hosts started their first program, the leader's machine was full, the lead changed three times, and hosts went from relay to relay. The fleet did reach its goal by itself. The record has no end,
so it was not checked. After that each server had a machine to itself, and 20,184 hosts got their first build in 15 s. The links between regions were limited only during that build, after enrolment.

### The ship

| 200 MB, with a floor of 320 s | 640 hosts | 20,160 hosts |
|---|--:|--:|
| The first host has it, s | 364 | 393 |
| The median host | 381 | 405 |
| 90% | 392 | 413 |
| 99.5% | 419 | 460 |
| That over the floor, with a target of 1.25 | **1.31** | **1.44** |
| Copies for each region, with a target of 1.2 | **1.26** | **1.44** |
| Copies into a rack, and into a host | 1.15, 1.02 | 1.11, 1.02 |
| Copies that the stores sent | 3.1 | 3.2 |
| Hosts that the success named as missing | 3 | 83 |

With 31 times the hosts, the median host takes 6% longer and the tail 10%.

- **Much of the miss is there at any size.** Among the 640, hosts took in a steady 4.35 of their 5 Mbit/s, which alone makes 1.17. My guess is that packets are lost at queues that hold only ten. I did not test it, and left the queues alone.
- **The tail has whole racks in it.** In five racks every host took over 420 s. Their machines were 35 to 52% busy, and the busiest sixth of all machines was only 2 s behind the idlest. So it is not their processors.
- **The control plane makes a good part of the copies.** Controllers and relays sent about 116 MB between regions, the lab's watching included. That is 0.19 of the 1.44, and would hardly count beside a build of 10 GB. The rest, 1.24, still misses.

### The commits

Of 30 commits of 2 MB, merged 5.8 s apart on average, the median took 69 s and the slowest sound one 91 s, with a floor of 55. The three bad ones were reverted, and no other was held. None ran beyond the canaries.

| Seconds after the last wave opened, in the eighth of nine rollouts | |
|--:|---|
| 3 | The leader loses power, for 23 s. |
| 4 | Another controller leads. |
| 4 to 7 | A region of 5,040 hosts is cut off. It has no controller and no store. |
| 7 | A rack of 84 loses power, for 22 s. Of those hosts, 34 lose their unsynced writes. |
| 52 to 54 | The region is back. |
| 56 | The rollout succeeds. The next one does so on all 20,160. |

**The faults came later than I meant them to.** Nine tenths of the fleet was switching, but the last commit of the stream had been merged about half a minute before.

The checker found no broken promise in 12 rollouts, 2,171 calls and 202,174 starts of programs, and every host ended on its goal. Of 18.3 million requests 435 failed, each with an excuse. No reader's request failed, and 99% took under 46 ms.
Nobody looked at the stores' disks. Programs checked samples of their payload at each start, and all of it at the end.

### Not explained

- The five late racks.
- The leader changed 48 s into the large ship, with no fault in place. All three controllers began an election in the same second. The swarm was using their links of 10 Mbit/s.
- As the ship ended, 124 hosts on six machines said that their disk did not answer, and so started no candidate for a time. The 84 hosts of a machine share one. Among the 640, a machine wrote 130 MB/s to take in 45.
- In the rehearsal on one computer, whose load average was over 500, the one rack of 40 took three minutes to fetch 2 MB, and the others 12 s. Its hosts kept changing relays. On real machines the last of 20,160 had it in 30 s.

## Commits of 1.8 GB

**The stores set the size.** In the rehearsal a store's folder grew to twelve times the size of a build, and each builder's to six or seven. So builders got a machine of their own, and the build is 1.8 GB. The first store
came within 1.8 GB of filling its 24 GiB. The one host that I looked at used 1.9 GB.

Power was cut three times, for 10 s each: on a host, on the leader's machine, and on a store's. The store and the canaries did not fit on the volume that loses writes, so they were only killed.
The checker passed, both bad commits were held and no other, and no request of 209,453 failed without an excuse. For the simulator, add these to the scenario:

    faults:
      - {when: {at_s: 229.5}, do: power_loss, target: {role: host, region: us-west, rack: 4}, for_s: 10}
      - {when: {at_s: 319.5}, do: power_loss, target: {role: controller, leader: true}, for_s: 10}
      - {when: {at_s: 319.5}, do: power_loss, target: {role: host, region: us-east, rack: 0}, for_s: 10}
      - {when: {at_s: 409.5}, do: power_loss, target: {role: store, region: eu-west}, for_s: 10}
      - {when: {at_s: 409.5}, do: power_loss, target: {role: host, region: eu-west, rack: 1}, for_s: 10}

| Seconds | Real | Simulated | Corrected, at 0f376dc4 |
|---|--:|--:|--:|
| From merge to healthy: the median | 79.8 | 76.6 | 77.0 |
| The mean | 83.5 | 76.7 | 77.7 |
| The slowest of the 28 sound commits | 125.0 | **100.6** | 111.2 |
| The whole step | 691 | 659 | 674 |
| Rollouts, as a count | 18 | 19 | 18 |
| From power coming back until the host starts its program: the first two cuts | 8.3, 10.5 | **0.1** | 6.2, 9.1 |

A real host must decode its chain of deltas again after a reboot, and with 21 hosts the rollout waits for it. The simulator now charges for each link, at the costs that it already had. I fitted nothing.
It still leaves out that a host brings back all its builds at once, and that a store reads its own again. After the third cut, the host that shared the store's machine took 21 s, where [chains](chains.md#a-reboot) aims at 15.

**This is a weak test of the costs.** The build and the bakes are 60 s of each commit's time, and the median host assembled a relink in 1.1 s. The slowest commit also turns on which train it catches:
with the cuts 7 and 14 s later, the simulator gave 108 and 115 s before the correction, and 101 and 115 s after it.

## An ordinary day on 120,000 hosts, simulated

    GOMEMLIMIT=22GiB bin/fleetwave-lab sim scenarios/corvane-day-whole-fleet.yaml --delta-pieces 16 --out out/whole

That is the first 150 commits of `corvane-day`, with the same share of hosts rebooting, and the leader's death. At ad394778 it took 106 minutes of CPU and about 21 GB.

| Hosts | Median, s | Slowest 1%, s | Rollouts | Reverted |
|--:|--:|--:|--:|---|
| 1,200 | 808 | 1,027 | 7 | The three bad commits |
| 120,000 | 815 | 1,046 | 7 | The same |

The floor is 625 s and the promise 1,800 s. No sound commit was held, and no bad build ran beyond the canaries.
