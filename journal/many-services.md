# 5,000 services and a million hosts, after the division

[idle-services](idle-services.md) has the design, and what is real in these fleets. No large fleet had been played since the controller was [divided](dividing-the-controller.md).
Profiles were taken on four cores of a busy machine, of which a fleet often got little more than one. They say where processor time goes, and nothing about wall times.

## One commit in 1,000 services

| What the profile showed | The change | Its gain |
|---|---|---|
| Each claim made a new plan for every service that had work, since any claim outdated all plans. Each plan sorted the names of all plans. | A plan is outdated by its own service's claims. The sum of arrivals is kept in fixed point. A service is passed over if its most urgent job could not win. | `Claim` fell from 55% of the leader to 2%. |
| `ClaimRevert` sorted all services, for each builder ten times a second. | It looks only at those with a culprit. | 7% while services were added. |
| Every call of a builder named every service, with the time at which it had read its branch. | It names them once, and then gives one time for all but the exceptions. | The idle leader's traffic fell from 5 to 9 Mbit/s, as [measured earlier](idle-services.md#later-runs), to 0.19. |
| Each order with a key made every controller index all receipts again. | There is no index. The one function that used it went through them all anyway. | 4% while services were added. |

The builder's list is named by a hash of its services, and a builder shortens a report only after an answer has named that hash. So a new leader asks for the whole report at once, and an old one always gets it.
A cursor of the log would have needed no list. It was not built, because it is good for one term only, and a service that changes all the time would never have been covered.

`UntouchedBy`, from the work that was set aside, spares encoding a service's old commits. It was not ported. `updateService` was 2% of the leader here, but these services have short histories, so that shows little.

## The lock

A dump showed 200 callers and 60 links and callbacks waiting for the leader's lock, while the leader used a quarter of a core. Callers got one turn for each round of the others, and each turn began with waking a goroutine.
Every caller also took a turn whenever more of the log was durable, only to compare two numbers.

Now a waiter leaves its work with the lock, and the holder runs it. The log goes first. Callers get as much time as links and steps, and take turns by name. The wait for durability needs no lock.

**My guess that this bounded the builds was wrong.** On the starved machine about twice as many finished each second. On an idle one there were 20 to 50 a second with either lock, in three runs each.
What bounds them there was not found. Those builds take no time, so it would not show with real ones. The lock stays for the starved case, and for the slowest rollback, which took half as long in the one run with turns by name. Neither is firm evidence.

## Fifty large services at once

With 360,000 hosts the leader allocated 28 GB in three minutes of rollouts, and half its time went to the collector.

- A rollout's counted hosts are decoded as runs, and reports as lists. To subtract one from the other, the library expands both into bitmaps. Expanded once, four typical operations on a team's 20,000 hosts take 168 µs in place of 870, and a quarter of the memory. For a service on every host it changes nothing.
- Each service was examined as often as if it were alone, and again for each relay's proofs. The gap now grows with the hosts of all that are rolling out, up to 0.4 s, and to no more than 32 times a service's own. Orders wake a service at once, as before.
- A test for whether one set has all of another, before subtracting it, was five times slower than the subtraction. It was dropped.

These were timed together with the lock. Pacing the challenges, which the earlier entry proposed, was not built: no run on an idle machine has failed for want of proofs.
A machine that starves its relays still rolls sound builds back at their deadline.

## What an operator waits for

`swell` now runs `fleetwave status` and opens the dashboard's stream while the commit in 1,000 services ships. At first the slowest took 6 s and 20 s. These suspects were found by reading, and changed together. [The last run](#every-run) shows that `status` has another.

- Each call checks its caller's record under the lock, and waited behind the builders' thousand calls. Callers now take turns by name.
- A follower passes a stream on through a window of 128 KB, which bounds what a slow watcher can cost it. The status of 5,000 services then takes seconds, and the watcher gives up after three. Answers of over a megabyte are now compressed, and a watcher of thousands of services gets one a second.
- The dashboard took that way only because stand-ins served no status. That was the lab's fault. They now give a real relay's address, which has no added delay.
- The dashboard encoded every service's regions, on one processor.

The time is until the stream has delivered every service. How long a browser takes to draw 5,000 rows was not measured.

## Every run

On the busy machine, with profiles:

| Fleet | Code | How it ended |
|---|---|---|
| 5,000 services | 1047383d | Stopped after 150 s, with 456 of the first 1,000 commits built. |
| 5,000 services | The build queue mended | Stopped, with 370 built, when the fleet had 1.2 cores. |
| 5,000 services | And the lock | **Failed.** Starved stand-ins started nothing, and 238 sound rollouts ran out of time. |
| 120,000 hosts with ten services | The same | **Failed** likewise, in the first rollouts. |
| 360,000 hosts | The same | **Failed** likewise. |

On 32 idle cores of an AMD EPYC, with `test/bench/scale.py`, which plays its fleets side by side. In the first series they had 18, 8 and 6 cores of their own, and 205 s. The code had the build queue and the lock.

| Fleet | Measure | Runs |
|---|---|---|
| | CPU seconds that the machine waited for its host | 12, 865, 65 |
| A million hosts | 50 services at once, s | 50, **over 119**, 63 |
| | One rollout, s | 13.7, not reached, 13.9 |
| 120,000 with ten services | Ten over one | **2.44, 2.78, 2.83** |
| | The idle leader's Mbit/s | 0.6, **7.2, 3.4** |
| 5,000 services | | Still being added, each time |

No run of a million hosts finished in that time. The third ended by saying that a rollout had counted more healthy hosts than had switched. The lab said that whenever it could not ask the hosts, as after it had been told to stop. It now says so,
and the same check has passed in every later run. The idle phase began as the last rollout ended, and so counted its reports. It now begins 8 s later, which is why the two columns below differ in that row.

In the second series the fleets shared all cores. *Before* has the build queue only, and was stopped after 150 s. *After* has the lock and the changes for large services, and was stopped after 335 s.

| Fleet | Measure | Before | After |
|---|---|---|---|
| A million hosts | 50 services at once, s | Not done after 33, 58 and 57 | 34, 33, 31 |
| | One rollout, s | | 13.5, 13.3, 13.2 |
| | A dead leader's cost, s | | 4.5, 3.6, 5.1 |
| | 5,000 hosts off, and 5,001 | | Right, each time |
| | The largest controller, GB | 5.6, 5.3, 5.3 | 5.5, 5.4, 5.3 |
| 120,000 with ten services | One rollout, s | 9.6, 9.7, 9.6 | 9.6, 9.6, 9.7 |
| | Ten over one | 1.39, 1.40, 1.51 | 1.48, 1.45, 1.49 |
| | The idle leader's cores | 0.19, 0.15, 0.16 | 0.13, 0.13, 0.13 |
| | Its Mbit/s | 3.0, 1.0, 2.0 | 0.12, 0.12, 0.12 |
| 5,000 services | The slowest of 49 rollbacks, s | Not reached | 1.03, 1.09, 0.98 |
| | The slowest `status`, s | | **1.3, 5.1, 6.2** |
| | The slowest overview, s | | **20, 11, 14** |
| | The slowest commit, s | | 71, 83, 69 |
| | The idle leader's cores, and Mbit/s | | 0.21 and 0.19, each time. Two were cut short. |

`swell` has stricter targets of its own, and each run of a million hosts missed one: the last wave's goal took 1.27 and 1.04 s for 1, and the dead leader cost 5.1 s for 5.

A third series had the changes for operators too, and was run once. To save time it played six fleets at once, three of them with 5,000 services. **That overloaded the machine,** which also waited 456 CPU seconds for its host.

| Fleet | Result |
|---|---|
| 5,000 services, three times | **Out of time** at 400 s, soon after they had been added. |
| A million hosts | Every answer was right. 50 services took 60 s, one rollout 18.3 s, and a dead leader cost 6.6 s. The largest controller had **7.8 GB**, and the idle leader used **0.35** cores. |
| 120,000 with ten services | One rollout took 10.2 s, and ten **1.997** times that. |
| 120,000, the slowest of three runs of each command | `status` 0.59 s, `events` 0.51, `where` 0.49, `report` 0.47, `history` 0.73, `hosts` 0.49, `doctor` **1.4** and `endpoints` of all hosts **2.1**. |

Last, 5,000 services were played once on the idle machine, alone. The slowest rollback took 0.50 s, and the idle leader used 0.18 cores and 0.18 Mbit/s. Of 14 looks each, `status` took 0.73 s at the median and **5.4** at most,
and the overview 0.97 and **1.4**. So the overview is nearly mended, and **the turns by name did not remove the slow `status`.** Its cause is not known. The next suspect is the connection on which a follower
passes calls to the leader, which it shares with the builders' thousand.

## The question for many machines

*Does the code stay flat, and right, on more than 4,032 full hosts?* One machine cannot say. Stand-ins move no bytes and start no program, and a full host has some 35 threads. Neither mend in [full-links](full-links.md) has run on separate machines.

The answer is yes if a ship of 200 MB takes at most 1.05 times as long as on a tenth of the hosts with the same links, with at most 1.2 copies into each region. The checker must then pass a stream of commits, some of them bad,
in which the leader, a rack's power and a region are lost while commits are still arriving.

The earlier run fitted 84 hosts on a machine of five cores, so 60 machines hold 5,040, and eight the fleet to compare with. [five-thousand-hosts](five-thousand-hosts.md) has the answer.

No such run was made. The earlier one fitted 84 hosts on a machine of five cores, so 60 machines would hold 5,040, and eight the fleet to compare with. It needs four things that were set aside with its scenario:
`servers_apart`, `control_mbit`, `probe_every_s` and a size for each fresh build. Without them the largest fleet that has run is 16 hosts on each of 252 machines.

## An ordinary day on 120,000 hosts, simulated

    GOMEMLIMIT=22GiB bin/fleetwave-lab sim scenarios/corvane-day-whole-fleet.yaml --delta-pieces 16 --out out/whole

That is the first 150 commits of `corvane-day`, with the same share of hosts rebooting and the leader's death. It was played once, with d7075893, and took 50 minutes on two busy cores and 22 GB.
The median commit took 805 s, the slowest 1% 1,017 s and the slowest 1,021 s, where the floor is 625 s. The three bad commits were reverted within 1,563 s, and no other was held. No counted host ran a bad build, and a commit took 1.37 builds.
The simulator's checks passed. [The work that was set aside](two-questions-for-many-machines.md#an-ordinary-day-on-120000-hosts-simulated) took 815 and 1,046 s.
