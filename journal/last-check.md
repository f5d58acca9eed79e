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

## The fleet's upkeep, under faults

Made from the documents and the public API, by someone who wrote none of the product. Every promise in the documents was listed, and
those about upkeep had never met faults or load. `chaos --chores` ([LAB.md](../docs/LAB.md#chores)) was written for them. Two labs
shared five cores, so no time here is a result.

    fleetwave-lab chaos --minutes N --seed S --chores LIST [--controllers 5] [--drafts] --out DIR

| Commit | Seeds and chores (* five controllers, + drafts) | Failed |
|---|---|---|
| 02380f0, with the chores | 301 controllers, keys, theft, exclude; 302 restore, refound, overrule, revoke, upgrade; 303 restore, refound, controllers; 304 revoke, renew, overrule, exclude, theft | 301, 303, 304 |
| up to 66f5cab | 304 again; 305 upgrade; 306 controllers; 307 restore, refound, keys; 308 revoke, overrule, exclude, theft, keys; 311 restore | 304, 306, 308 |
| e8b8851 to c45041c | 304 and 308 after their fixes; 310* revoke, overrule, refound, exclude; 312+ and 317 all; 313 upgrade; 314 controllers, refound; 315 revoke, exclude; 316* keys, controllers | none |
| 630e5fb | 318+ restore, keys, theft, revoke; 319* all | none |
| 69e1586 | 320 restore, keys, controllers, theft; 321+ refound, overrule, revoke, exclude, renew | 321 |

These 23 runs of 2 to 5 minutes had 1,443 rollouts and 1,824 faults. 39 controllers were added and 31 removed. There were 17 restores
from a backup and 15 from a log, 26 rotations and retirements, 39 attempts to overrule, 40 revocations, 24 exclusions and 580
restarts. None of 1.7 million requests failed without an excuse. Seeds 305 and 313 upgraded a fleet from 16c5fa0, by up to 30 commits.

`wan-cap` and `rollback-goes-first` are new, and passed at 110f589 and c45041c. A link capped at 20 Mbit/s carried at most 20.8.

Found, and fixed ([bugs-found.md](bugs-found.md)):

- 301 and 303, P11. An admin that a thief made up with the old keys was renewed under the new ones, and so outlived their retirement.
- By hand, P11. After that fix, a thief with a viewer's key could still make an admin's token that outlived it.
- 308, P8. `keys retire`, repeated with its key after an unknown fate, was refused for ever.
- By hand, P11. A restore revived tokens that `keys retire` had voided.

Found, and open when this was written:

- 321, P5. A partition kept a region from the leader's, but not from a third whose relays heard it. Two hosts spent 20 s on their own
  deaf relays, found a working one, and left it for home after a second. They served a rolled-back build until the partition
  ended, 26 s after a rollback with a limit of 15 s. A relay had enrolled again meanwhile, and by a reading of the code it is a
  new roster that sends a host home.

The lab's own faults:

- 304, twice. `renew` expected a running node to renew within three minutes of its clock's leap, which no document promises. It
  now restarts a node until it has.
- 306. Two false alarms in the checker's older rules for P5. The record passes with the rules mended, and four stories hold them.
  Its review found the mend too wide, and narrowed it. 17 records pass with the narrower rules, and 321 still fails.
- Two runs that enrolled a node from outside its machine were stopped, and are not counted. Nor is an upgrade from 8adcfa9, which
  refuses a field that the lab now sends.

`overrule`, `refound` and `restore` wait until no server lacks data. After a controller's log is corrupted that can be most of a
run, as in 317, so read the summary's count of chores.

Not checked under faults: retiring a host or a store; overruling with an old disk; restoring from a log that lags; a node that enrols
between a backup and its restore; that a refused order of upkeep never runs; going back to an older version; a stolen relay's
revocation; the cap on a host; that a rollback downloads nothing; that a dead shipper's drafts go; `doctor`, metrics and webhooks.
