# Where the slowest commit's time goes

This entry accounts for the time from merge to healthy, and records what shortened it. *Staging* is sending a build to
the hosts before its rollout starts, and the *head start* is how long before. **The message by which the leader
announced the next wave (forewarning, under "Reading ahead") has since been removed.** Hosts now verify a large build as
soon as it is staged: see [the last section](#reading-ahead-without-a-message).

The slowest commit is the one that merges just after a train's build was begun. It waits for that build, for that
train, and then for its own. So a second inside a rollout costs it two, and a second on the way to the hosts costs one.

## A real run

`peak-commits.yaml` had given a p99 of 42.0 s once, and 50.1 in three runs that shared a machine. I suspected a fix to the
swarm that lay between them. It was not that: one run at `02380f0`, which has the fix, gave 40.9 with the machine 62%
busy, and the simulator gives 40.3. The medians of its parts, from the logs:

| | s |
|---|--:|
| Two rollouts: bakes | 30.0 |
| Six waves, from opening until healthy: the goal, a permit, a start, a report | 2.3 |
| Two endings and departures | 0.6 |
| Building (5 s), cutting and uploading | 5.4 |
| The next build's head start | 1.6 |
| What is left: noticing the merge, and the second store | 1.0 |

Little of that can be removed: after all that follows, one run gave 40.2 (`c45041c`).
With 10 GB there was much more: 336.6 s against a floor of 270.

## What was changed

**These figures are simulated**: the median p99 of eleven seeds, and in brackets the worst. Each column adds to the last.
The racks are few and small, so they rank the changes and no more.

    git checkout COMMIT && make build && cp bin/fleetwave-lab /tmp/lab && git checkout main
    scripts/trains.sh shapes /tmp/lab

| | Before, `078a2d6` | Read ahead, `9f63fd5` | Two jobs, `c64c5cc` | Late builds timed, `d268489` | Staged while stored, `4682ece` |
|---|--:|--:|--:|--:|--:|
| Corvane's commits | 328 (350) | 313 (323) | 306 (322) | 307 (315) | **299 (311)** |
| with a commit every 40 s | 325 (344) | 300 (305) | 300 (305) | 298 (305) | **290 (303)** |
| with disks of 500 MB/s | 461 (507) | 406 (446) | 443 (459) | 447 (458) | **451 (475)** |
| with builds of 120 s | 505 (534) | 489 (505) | 469 (492) | 468 (490) | **460 (478)** |
| 4 GB, four bakes of 10 s | 122 (130) | 111 (119) | 109 (112) | 108 (115) | **104 (111)** |
| peak-commits | 40.1 (41.5) | 40.1 (40.6) | 40.2 (40.3) | 40.2 (40.3) | **39.5 (39.7)** |
| with 4 s to fetch | 57.9 (67.3) | 56.7 (63.1) | 56.9 (60.9) | 56.9 (60.9) | **46.2 (48.6)** |
| thin-store-link | 14.3 (14.4) | 14.3 (14.4) | 14.1 (14.7) | 14.1 (14.7) | **9.3 (9.6)** |

**Reading ahead.** A host reads a build back before it starts it, which was 5 s in every wave. So the leader said when
the next wave would open, and to whom. The message was neither logged nor signed, and went with the answer to a host's next
report, so it cost no extra packet. The host timed its reading by how long the last one had taken.

The choice was how old that reading may be. Reading at leisure during the bake needs no timing, but would leave a
flipped bit unseen for minutes. So the old limit was kept at the time: 2 s from its end to the start, or it was done
again. A reading that is mistimed therefore gains nothing and loses nothing. It does typically end some tenths of a
second sooner than it did, so the files' change times are compared once the permit is in hand.

In a real run of `damage-before-a-wave.yaml` that comparison sent a host back to its disk 25 times in 126 starts, and no
damaged program started. With the comparison taken out, four did. **The checker passed that run too**, because it excuses
damage in the 3 s before a start, as P2 does. What holds the comparison is a test of the agent. The gain in time has
not been seen for real: the lab's builds are read in less time than a permit takes.

A later run did start one damaged program. Its reading ahead had found earlier damage, so it was read in the ordinary
way, and bits flipped behind that reading, 21 ms before the start. That had always been possible. Now every reading ends
by comparing the change times, and is repeated once if they differ. What is written after that, in the moments before
the start, is still not seen. In one run since, no program was damaged before it started. The last comparison sent hosts
back only twice, so most of the 25 were probably their own repairs during the reading.

At first a third of the second waves gained nothing. A wave is drawn anew as it opens, and the draw depended on just who
held the build by then. Now a host more or fewer changes about one of those drawn.

**Two jobs** is no change to the product. A real builder has always run two builds at once, and the simulator's ran one.
With slow disks that is worse, because six uploads then share the store's.

**Late builds.** A build that had not reached the hosts when its train left was timed from the departure. So a head
start that had been too short became shorter.

**Staging while storing.** The upload, the second store's fetch and the hosts' came one after another. Now a builder
names the commit when it registers a build, and hosts may fetch it from then on. A train still leaves only with one that
is ready. Real runs of `thin-store-link.yaml`, one each and side by side, agree: p99 went from 16.2 to 9.3 s.

The price is a train that waits for a build that is late. Means of twelve seeds with slow disks, where the store is
swamped and it is never a gain (436 s without):

| The train waits | p99 | Worst |
|---|--:|--:|
| until three head starts have passed | 460 | 554 |
| the same, with a head start no shorter than storing last took | 445 | 505 |
| for as long as the upload lasts | 442 | 475 |

Waiting and then giving up is the worst of both. The second way also cost 4 s with 4 s to fetch. So it is the third, but
for half a rollout at most, and not at all once the builder is silent or a later build is ready.

## What was tried and left out

These are means of twelve seeds of Corvane's commits, against 308.7 s at `c64c5cc`.

- **Keeping a builder free** for the last moment at which a build can still catch the train. I expected 8 s from it. It
  gave 308.2, and the worst seed went from 322 to 313. With builds that vary by 40% either way it gave 310.3 against 310.9.
  With builds of 120 s it gave nothing either, and I did not find out why. That was not worth 70 lines and an idle builder.
- **A head start 4 s longer**, so that the first wave can always read ahead: 306.6. The leader would have to learn how long
  hosts take to read. So a first wave still often waits for some of its reading.
- **Opening the next train's first wave during the last bake** was not tried. The last bake is what P6 counts, and those
  hosts would have left the build that is being proved.

## Reading ahead without a message

**This has since been removed too,** because it let damaged bytes run ([W8](bugs/W8-a-large-build-starts-on-an-old-reading.md)).

The message described above, `Forewarning`, ran through the leader, the relay, the host and both simulators. `60ad6df`
is the last commit that has it. Now a host verifies a staged build of 1 GB or more as soon as it is whole, and uses the
result within 5 minutes if the files' inodes and change times are the same.

| | With the message | Without |
|---|--:|--:|
| Corvane's commits, simulated as above: median p99 (worst), s | 299.6 (308.1) | 299.4 (308.4) |
| Real processes, 2 GB, three waves of one host: from each wave's opening to the start, ms | 433, 3, 5 | 198, 6, 6 |

The real figures are one run each, on a busy machine. A first wave opens as soon as the build has arrived, so it still
waits for the reading. The cost is a wider assumption in P2: for a large build, a bit that changes without a write
through the file system goes unseen for up to 5 minutes, where it was 2 s. Smaller builds are not read ahead, and keep
the 2 s. So the 10 MB builds of `damage-before-a-wave`, and those of `explore`, no longer reach this code.
`read-ahead.txt` and an agent test cover it.

Two ways of keeping the 2 s were considered and not built. Reading a staged build over and over would keep every disk busy.
A host that guessed its wave's time would need the bake time and the draw, which is the message again.
