# The last check

Made from the promises and the documents, by someone who wrote none of the system until this check found bugs. The
machine had 32 cores and was busy, so the runs had `GOMAXPROCS=4` and no time here is a result.

    fleetwave-lab chaos --minutes N --seed S [--controllers 5] --out DIR
    fleetwave-lab run FILE --out DIR

| Commit | Chaos seeds (* five controllers) | Minutes | Rollouts | Faults | Failed | Scenarios that passed |
|---|---|--:|--:|--:|---|---|
| 8adcfa9 | 9101 to 9103, 9106*, 9107* | 6 | 620 | 639 | none | 24 of 25: not `hot-service` |
| 0da473f | 9104, 9105, 9108*, 9109, 9110* | 6 | 507 | 639 | 9104 | 26 of 26 |
| 28d7355 | 9104, 9111 to 9113, 9114*, 9115* | 6 | 763 | 773 | 9111 | 27 of 27 |
| 6230f12 | 9104, 9116 to 9121, 9122* to 9124* | 3 | 635 | 671 | 9123 | 6 of 6 |

The 27 are all of `scenarios/faults`, `smoke`, `every-fault`, `split-rollback` and `controller-disks`. The last 6 are those about
controllers. No request failed without an excuse in any chaos run. The attacks in `internal/lab/breakin` and `internal/controller`
passed at 28d7355, and 13 of 13 planted bugs were caught at 6bbedce. A first attempt ran 22 labs at once, used up the
machine's process ids, and was thrown away.

Four scenarios are new: `uneven-fleet`, `hot-service`, `all-at-once` and `newcomers`. In the last, hosts without a base got
the build from their neighbours: 0.03 to 0.04 WAN copies, against 0.02 without them.

## Found and fixed

The details are in [bugs-found.md](bugs-found.md).

- A large build starved the small builds of other services. A 2 MB rollout ran out of time after 20 s, and now takes 4 s.
- Seed 9104 lost confirmed decisions. Chaos had taken two controllers' disks at once, which is outside P10, and no longer
  does. But the controllers had seen that their logs were short, and went on when the stores fell silent. They now wait.
  So later runs of that seed say nothing about that fix: two tests in `internal/consensus` do.

## Found and still open

It was not run again, and it can make `chaos` fail.

- Seed 9111, P2 and P7. Chaos damaged a builder's output before it was hashed, and 11 starts were of that payload. The hosts ran
  what a trusted builder had sealed, so P2 holds as written. Nothing in Fleetwave can notice such damage.

## Found, and the lab's

- Seed 9123, P6. Two hosts' last answers were of the build before the goal. That program inherited its socket and ignored its
  signal, so it answered beside the new one through its drain, as [GUARANTEES.md](../docs/GUARANTEES.md) says under P3. The record
  shows both answering in turn. The lab now takes its last answers of such a service when the drain is over.

## Once more, at 757dc03

Six chaos runs of 4.5 minutes had 605 rollouts and 546 faults. Seeds 9123 and 9203 to 9205 passed, and so did `split-rollback`,
`hot-service` and `bare-majority`. No request failed without an excuse. Two seeds failed:

- 9201, P9. Chaos aborted a train, which freezes the service, and never thawed it. It now does. The seed has not been run again.
  The review of that fix asks for more: settle the abort with a key first, thaw only if it took effect, and return the thaw's error.
- 9202, P2 and P7. A builder's output was damaged, as in 9111. Also a build was registered afresh and read before it was ready
  again, which the checker held against its first start. That is probably a false alarm, and is open.

The review of the wait for an inheriting program's drain found it justified but not quite as strict: it also adds its few seconds
to the time for repairs. It should end at the old program's signal plus the drain, with the repair clock started first. That is open.

`explore --seeds 10000` was clean at cb28629, after two rounds that found three bugs. The deciding code has not changed since.

## Not checked

The other 21 scenarios, the attacks and the planted bugs at 6230f12; the speed figures for overlapping builds since the fix to the
swarm; fleets over 200 hosts; separate machines.
