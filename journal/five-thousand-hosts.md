# 5,040 full hosts on separate machines

[The question](many-services.md#the-question-for-many-machines) was written down before any machine was borrowed: does the code stay flat, and right, on more than 4,032 full hosts?

## The answer

**It stays right, and a build spreads as fast as in a tenth of the fleet. The target for copies between regions is missed at both sizes.**

| Target | Result | |
|---|---|---|
| 200 MB takes at most 1.05 times as long as on a tenth of the hosts | 1.02 until 99.5% of hosts have it, as earlier runs were judged. Until the rollout has succeeded it is **1.06**. | Met for the transfer |
| At most 1.2 copies for each region | **1.45**, and 1.41 in the small fleet | Missed |
| The checker passes a stream of commits in which the leader, a rack's power and a region are lost | It passed at both sizes. | Met |

Each figure is from one run. The machines were virtual and of uneven speed: over its whole life the median one lost 12% of its processor time to its neighbours, and the worst 49%.
Their network ran through tunnels on their own cores. A power cut killed every process and dropped the unsynced writes of one volume, but did not restart the kernel.
That volume had all of a controller's data, and that of 32 hosts of the rack. The rack's other hosts were only killed.

## Every run

| Where | What | Commit | Core-hours | Result |
|---|---|---|--:|---|
| One busy computer | `machines-5040` cut to 32 hosts, 20 MB and 30 commits, with the faults | d7075893, with the lab's changes of bb8d7ede | | Passed |
| The same | `machines-504` cut to 12 hosts, likewise | The same | | **Failed.** Its first ship was refused, through [a fault of the lab](#the-labs-shipper). The checker found nothing else. |
| 8 machines of 5 cores, and 13 for servers | `machines-504` | ec3fb685, with the lab's change of 56052a78 | 22.5 | Passed, and missed the target for copies |
| 60 machines of 6 cores, and 13 for servers | `machines-5040` | 277f7684 | 129.4 | Passed, and missed the target for copies |
| One machine of 2 cores | Merging and checking that run, in 31 s | 277f7684 | 0.1 | |

The code that moves builds is the same in both large runs. Later commits have not run on separate machines.

The lab's keys and the scenario come from [the work that was set aside](two-questions-for-many-machines.md#making-them-fit), whose entry says why links have 5 Mbit/s and clients ask once a second.
Controllers had four cores, relays and the second store two, and the first store shared six with the builders and the driver. The links between regions were limited after enrolment, before the first build.
Programs checked every byte at each start. I gave the racks of 84 a sixth core, because some of the small fleet's machines had lost half their time to neighbours.

## The ship

| 200 MB, with a floor of 320 s | 504 hosts | 5,040 hosts |
|---|--:|--:|
| The first host has it, s | 341 | 345 |
| The median host | 345 | 351 |
| 99.5% | 352 | 359 |
| Every host | 353 | 361 |
| 99.5% over the floor | 1.10 | 1.12 |
| The rollout has succeeded, s | 376 | 397 |
| Hosts that the success named as missing | 0 | 8 |
| Copies for each region | **1.41** | **1.45** |
| Copies into a rack, and into a host | 1.15, 1.02 | 1.13, 1.02 |
| Copies that the stores sent | 3.4 | 3.8 |

On the same links, the set-aside work took 1.31 floors on 640 hosts and 1.44 on 20,160. No rack is late now, and nobody began an election while the swarm filled the links.
So both mends in [full-links](full-links.md) hold here, though this fleet is a quarter of the one that showed those faults.

**The waves took 15 s longer in the large fleet.** As the transfer ended, hosts said 973 times that their disk did not answer, and so started nothing for a time. The 84 hosts of a machine share one disk, and had just
written 17 GB to it. All eight missing hosts were on the machine where it was said most. I take that for the cause, but made no run with a disk for each host.

### Where the copies go

These are the megabytes that machines sent to other regions, in the large run. They are counted before the link's queue, so a packet that is lost there counts twice.

| | MB | Copies |
|---|--:|--:|
| The build, for three regions | 600 | 1.00 |
| Headers, acknowledgements, lost packets and pieces fetched twice, which I did not tell apart | 126 | 0.21 |
| What the second store's region was sent beyond each of the other two | 73 | 0.12 |
| Controllers and relays, with the lab's readers and writers | 71 | 0.12 |

- **The shipper uploads to the second store while that is still fetching.** If a build is not ready after 30 s and twice the time of its upload, the publisher [offers it to another region](bugs/BY7-one-store-only.md).
  Here the upload took seconds and the copy 204 s. The store's log shows the shipper's four connections, which were cut when it had the build. That probably explains the third row. It is not mended: the publisher would have to
  learn that a copy is advancing, and no call tells it. It can happen wherever the link between stores is much slower than the shipper's own.
- **The control plane's share hardly grows with the fleet.** It was 63 MB among 504 hosts, and two thirds of it is the leader's. Beside a build of gigabytes it would not count.

Without those two rows the figure would be 1.21, which still misses.

## The commits

Sixty commits of 2 MB were merged over 351 s, and five were bad. Both fleets had the same faults, within a few seconds of these times.

| Seconds into the stream, among 5,040 hosts | |
|--:|---|
| 43 to 70 | The leader loses power. Another controller leads after 1.3 s, and the rollout that was running succeeds at 49. |
| 63 to 108 | A region of 1,260 hosts is cut off. It has no controller and no store. |
| 74 to 97 | A rack of 85 loses power. |
| 143 | The next rollout succeeds. |
| 194 to 238 | Another region is cut off, with one of the two stores and the new leader. The third controller leads within 2 s. In the small fleet the leader was elsewhere. |
| 254 | The next rollout succeeds. |

| | 504 hosts | 5,040 hosts |
|---|--:|--:|
| From merge to healthy, with a floor of 55 s: the median | 81 | 114 |
| The slowest sound commit | 122 | 153 |
| Bad commits reverted, and sound ones held | 5, 0 | 5, 0 |
| Hosts other than canaries that ran a bad build | 0 | 0 |
| Rollouts, calls and starts of programs that the checker saw | 16, 2,648, 8,054 | 15, 2,834, 61,421 |
| Requests to programs | 484,496 | 4,906,674 |
| Those that failed, each with an excuse | 476 | 680 |
| Readers' requests that failed | 0 | 0 |

Every host ended on its goal. Nobody looked at the stores' disks.

**Commits under faults are not flat: the median takes 1.4 times as long.** Part of that is the time after a region comes back. Hosts whose relay has no leader look for one in other regions, and when the cut ends, many reach those.
Their reports then cross links of 10 Mbit/s, which were not meant for them. Hosts gave up on a silent relay 776 times after the first cut and 2,326 times after the second, always on one of another region,
and waited for permits meanwhile. That lasted up to a minute. I did not measure the links' queues, nor how much of the difference this explains, and changed nothing.

## What was mended

### The lab's shipper

`fleetwave ship` uploads before it orders, and the controllers refuse an order for a build that no store has within five seconds. The lab's shipper still ordered during its upload.
The rehearsal had no delay between regions, so the shipper chose the far store, needed longer than that, and was refused. It now uploads first.

`scenarios/faults/full-disks.yaml` had been failing for the same reason. With the mend it ran twice. The first run failed, as one of four fleets on four cores: registering a build took the whole second after which that scenario
fills every controller's disk, so the order was rightly refused. The second, beside one other fleet, passed.

### Damage that was none

Ten hosts, which had no fault, logged that a build was damaged on disk. The cache dropped the chunks of a build that it was removing before it took that build off its list, and a check that was running just then took it for damage.
That fits the two hosts whose logs I read, and a test shows the order. The cache now takes builds off its list first. This mend has not run on separate machines.

Three hosts also warned once that they could not store a build, which had been removed while a piece was on its way. That was left as it is.
