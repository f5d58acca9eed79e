# Where the time goes

## The question, written before any machine was borrowed

Before anything is made faster: on thousands of real hosts, which phases take the time from merge to healthy, how long is the tail,
and are the machines busy or waiting? One computer cannot say. Its hosts share their cores and their disk, and it holds under 1,000 of them.
`scenarios/machines-phases.yaml` asks it of 4,032 hosts on 252 machines. It was rehearsed on one computer with 12 hosts and 4 MB.

## The run

It is one run of version 0.4.0, and **not the full size**: Corvane has 30 times the hosts and 50 times the bytes. It took 260 core-hours. A run on 1,000 machines would have
taken all the machine time that there is for this version, and the final code needs a run too. The checker passed, and none of 31 million requests failed.

Each machine had 16 hosts and 3 virtual cores; those with a controller or a store had 4, and the one with the first store and all four builders 8. Links between regions had 20 Mbit/s
and 80 ms. Traffic went through tunnels on the machines' own cores, and their processors could differ by a factor of 2. The tables are those of `fleetwave-lab phases`.

| | Took, s | The limit, s | Over the limit | How the limit is counted |
|---|--:|--:|--:|---|
| A ship of 200 MB, until 90% have it | 94.7 | 80 | 1.18 | 200 MB through a host's 20 Mbit/s |
| The same, until it has succeeded | 127.2 | 90 | 1.41 | That, and two bakes of 5 s |
| The typical commit, from merge to healthy | 230 | 35 | 6.6 | A build of 10 s, a canary's bake, and two rollouts of two bakes |
| The slowest 1%, which is one commit of 28 | 312 | 50 | 6.2 | That, and one more build and canary's bake, behind a bad commit |

The limits for commits leave out the bytes. Each host writes and hashes 200 MB for each rollout, which the hardware could do in about 0.2 s of a core, or 1.1 s for 16 hosts on 3 cores.

### The ship

| Seconds from the start of the step | Half of the hosts | 90% | The last | Long tail |
|---|--:|--:|--:|--:|
| The rollout is accepted | 0.8 | 0.8 | 0.8 | 0.0 |
| The leader knows that a host has the build | 93.2 | 94.7 | 134.3 | 39.5 |
| The program has started | 101.2 | 102.9 | 136.8 | 33.9 |
| It is ready | 101.2 | 102.9 | 136.8 | 33.9 |
| It has answered a client | 101.3 | 103.0 | 137.1 | 34.1 |
| The rollout has succeeded | 127.2 | 127.2 | 127.2 | 0.0 |

| The mean node, until 90% of the hosts had started | Computing, of one core | Receiving, Mbit/s | Sending, Mbit/s | Its computer waited for a core | For a disk |
|---|--:|--:|--:|--:|--:|
| host | 5.2% | 15.91 | 16.18 | 47% | 1% |
| store | 25.1% | 16.81 | 22.02 | 39% | 3% |
| builder | 0.9% | 0.01 | 0.01 | 37% | 3% |
| relay | 9.1% | 2.10 | 0.83 | 51% | 1% |
| controller | 10.9% | 1.02 | 0.57 | 51% | 1% |

The last tenth of the hosts to start were in us-west 52%, ap-south 38%, us-east 8%, eu-west 2%. Half of them were in 18 of the 252 racks.
On those racks' computers some thread waited for a core 66% of the time, and for a disk 2%. On the others it was 46% and 1%.

### The commits

Of 28 commits with no fault of their own, 28 were seen to ship.

| Seconds, as the mean | The middle half of the commits | The slowest 1% |
|---|--:|--:|
| Waiting for the merge of the commit whose build carries it | 17.1 | 103.6 |
| Until a builder has seen that | 0.6 | 0.5 |
| Waiting for a builder, or a trial | 68.7 | 39.0 |
| The build and its upload | 20.1 | 23.7 |
| Until canaries are told to run it | 2.7 | 0.0 |
| The canaries' run | 2.0 | 0.0 |
| Waiting for the train | 82.8 | 118.4 |
| The rollout | 32.7 | 26.6 |
| **From merge to healthy** | 226.8 | 311.8 |

| Seconds from a rollout's acceptance, as the median of 8 | Half of the hosts | 90% | The last | Long tail |
|---|--:|--:|--:|--:|
| The rollout is accepted | 0.0 | 0.0 | 0.0 | 0.0 |
| The leader knows that a host has the build | 0.0 | 0.0 | 20.9 | 20.9 |
| The program has started | 19.9 | 28.4 | 49.0 | 20.7 |
| It is ready | 19.9 | 28.4 | 49.0 | 20.6 |
| It has answered a client | 20.2 | 28.9 | 52.7 | 23.8 |
| The rollout has succeeded | 34.1 | 34.1 | 34.1 | 0.0 |

| The mean node, until 90% of the hosts had started | Computing, of one core | Receiving, Mbit/s | Sending, Mbit/s | Its computer waited for a core | For a disk |
|---|--:|--:|--:|--:|--:|
| host | 5.2% | 2.40 | 2.43 | 43% | 6% |
| store | 42.6% | 13.65 | 25.77 | 37% | 10% |
| builder | 7.1% | 4.69 | 5.71 | 30% | 8% |
| relay | 7.6% | 2.33 | 3.50 | 50% | 7% |
| controller | 15.3% | 2.77 | 0.95 | 43% | 5% |

The last tenth of the hosts to start were in us-west 59%, ap-south 26%, eu-west 14%, us-east 1%. Half of them were in 36 of the 252 racks.
On those racks' computers some thread waited for a core 47% of the time, and for a disk 7%. On the others it was 42% and 6%.

Two of the 30 commits were bad, and both were held and reverted. The table of commits has a flaw: a tree that leaves a held commit out is built and tried apart from the commit that
it is filed under, so the time of that canary run falls under the wait for the train.

## What it shows

- **A commit mostly waits for others.** Of the typical commit's 227 s, 169 are waits for a later commit, a builder, a trial or the train. Hosts compute 5% of the time and use 12% of their link.
  Builders compute 7% of the time, and no rollout at all ran for 103 s after the first bad commit. So the first thing to change is the order of work, and not the cost of any step.
- **A build of 10 s takes 20 s with its upload.** The stores send 26 of their 40 Mbit/s on average, and take 43% of a core, for commits that change 0.5% of the bytes. Who fetches that much was not found out.
- **A rollout with 10 s of bakes takes 34 s.** The last wave needs 3 to 20 s until 90% have started, although 90% had the build before the rollout began. Meanwhile 16 hosts on 3 cores each hash 200 MB again,
  and assemble the next build. The two last rollouts, which started no program because their bytes were live already, took 12 s. Hosts in the three far regions also logged that permits came too late or not at all.
- **In the ship the links are the limit up to 90%:** hosts received 15.9 of their 20 Mbit/s.
- **The tail is slower machines.** From 90% to the last host is 34 s in the ship, and 21 s in the median rollout. The last 40 hosts to start were mostly one to three whole machines. One of them was among the last
  in six of seven rollouts. Some thread there waited for a core 89 to 99% of the time, against 39% on the median machine in the ship. No fault was injected. A success needs 99.5%, which here excuses 20 hosts,
  so two slow machines of 16 hosts are enough to hold a rollout up. That cost the ship 19 s.

## What does not carry over

Sixteen hosts share three cores, and the lab's own clients and tunnels use them too: the median machine was 52% busy, of which its hosts took about half. So the waits for cores overstate what real servers would see.
The waits for builders, trials and the train do not depend on that, and grow with the length of a build.
