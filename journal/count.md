# Silence is not evidence, and the count has a floor

## The problem

The promise is that a success means 99.5% of the hosts. Model testers showed on real processes that it no longer did.

| What happened | How often |
|---|---|
| A build that made hosts leave the fleet succeeded (LC4) | 8 of 9 chances in random runs |
| A build that took down a rack succeeded (LC3) | 3 of 4 |
| Orders that each kept to their own guard left one host of eight to count (CR8) | Always |
| One region's power cut barred a sound build (CR7) | 3 of 3 |

[The earlier design](lost-hosts.md) tried to tell an outage from a build that kills hosts, by whether a whole rack went at one moment and how fast hosts left. The two can give the same reports, so
each refinement only moved the hole. A new leader also lacked the times that the guess needed (CR5, CR6). In three other places, a host that said nothing was taken to run nothing (CL4, CL6, SD8).

## The rules

1. **A host that is lost after it has asked for its permit stays in the count** (`rollout/victims.go`). Each wave logs the hosts that are silent and have not asked, so a new leader knows them too.
2. **A rollout that cannot do without such hosts ends soon, without a bar.** The next try leaves them out, and begins with another whole rack. If the tries after the first lose two more hosts, the service is frozen (`track/hostloss.go`).
3. **Half of a stage counts,** unless a confirmed order has said otherwise (`track/countfloor.go`).
4. **A host that says nothing may be serving.** Drains, chains and lists of endpoints go by that.

## Options for the second try

| After a loss | Verdict |
|---|---|
| Wait for the hosts or the deadline, as 0.4.0 did | A lost region cost the slowest commits 3,005 s. |
| Try again without them, with the usual waves | A build that needs a whole rack to show its fault would take one rack in each try, until the rule's limit. |
| Begin with a whole rack, and stop only if that rack is lost | A build that is fatal on one kind of hardware loses a few hosts in each first wave, spares the trial rack, and succeeds once all of its victims are ignored. |
| Stop at any second loss | In a fleet of under 200 hosts, two machines that die during two rollouts would stop the train. |
| Begin with a whole rack, and stop once the later tries have lost two hosts | Chosen. |

To stop is to freeze the service. A new kind of wait would have needed its own command, status, alert and rule for hotfixes, and a freeze has all of those. The price is that it also holds the fix until somebody thaws.

**A wrong guess.** The first version counted only the victims that had been silent for 5 s when the rollout ended. A build that was fatal in one rack lost one host in the second try's first wave. Another host took its place, the last wave opened,
and the rest of the rack died seconds before the rollout ended for the first host. That counted as one lost host, and the third try succeeded. Now no wave opens while the rollout may have to make way, and the ending takes every victim.

## Options for the floor

| The floor is checked | Verdict |
|---|---|
| By each order alone | A stage that shrinks, or a service that is made later, falls below it without any order. |
| Also by the success, with a flag on each host of a confirmed order | With four of eight hosts excluded, a confirmed order for two more would leave two of six, which is still below half. Pins are not stored on hosts either. |
| Also by the success, with a set of waived hosts in each service | Chosen. A confirmation waives all that are out at that moment. |

A first version took excluded canaries for hosts that ought to count, so the exclusion of a dead region with its canaries stopped the train. Hosts that are canaries by their labels are now set aside, whether or not they are excluded.

## What it costs

These are simulated days, from `fleetwave-lab table FILE --seeds 1,2`. The rule's `after` is 60 s. Each cell has both seeds, in seconds.

| Day | Median before | Median now | Slowest 1% before | Slowest 1% now |
|---|--:|--:|--:|--:|
| `hosts/sim-rack-lost` | 206, 203 | 206, 204 | 276, 249 | 362, 313 |
| `hosts/sim-region-lost` | 206, 202 | 206, 204 | 276, 250 | 362, 314 |
| `days/rough` | 929, 868 | 929, 868 | 1,113, 1,117 | 1,113, 1,117 |

So a loss during a rollout costs the slowest commits about one rollout, and the median nothing. In `days/rough` the rack was lost at a moment when that cost no rollout. No run had a violation.

- A scale-in of over 0.5% of the hosts that have switched costs a rollout, and a second one straight afterwards freezes the service.
- A chain's rollback waits for up to half of its deadline for a frontend host that has died since the frontend's rollout began.

## What cannot be known

A build that is fatal in just one rack, and takes all of it down in one try, gives the same reports as a power cut in that rack. Its second try succeeds on the other hosts, and the outcome names the rack.

A host that returns, starts the build and dies is logged as a possible victim within one round trip of its request. If the leader dies within that time too, the next one takes the host to have been silent all along.
