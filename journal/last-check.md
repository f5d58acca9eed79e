# Independent checks of the promises

This entry records the independent checks of the promises, [the first release's](#the-first-release) last. In the earlier ones, [drafts](drafts.md) still existed:
`--drafts` is now `--slow-shippers`, and the scenario `drafts-and-rollbacks` is now `slow-ships-and-rollbacks`. *Chores* are the runbook's maintenance tasks.

Each round was made from the promises and the documents, by someone who wrote none of the product. The lab recorded what
clients sent and got back while nodes failed, and the record was judged. The machine was busy, so no time here is a
result. [bugs-found.md](bugs-found.md) has the fixes.

## Earlier rounds

**8adcfa9 to 757dc03.** 32 chaos runs had 3,130 rollouts and 3,268 faults, and five failed. A first attempt ran 22 labs
at once, used up the machine's process ids, and was thrown away. Found:

- A large build starved the small builds of other services.
- Controllers that knew their logs to be short went on when the stores fell silent (seed 9104, with two disks lost at once).
- Damage on a builder's disk was signed and run (9111, 9202). A service can now give a `source.verify` command.
- Three faults of the lab (9123, 9201, 9202). `explore --seeds 10000` found three bugs, and was clean at cb28629.

**The fleet's maintenance, 02380f0 to 69e1586.** It had never met faults or load, so `chaos --chores` was written. 23
runs had 1,443 rollouts and 1,824 faults, and seven failed. Found, some of it by hand:

- Three ways for a thief to outlive `keys retire` (P11): a made-up admin was renewed, a viewer's key made an admin's
  token, and a restore revived tokens.
- `keys retire`, repeated after an unknown fate, was refused for ever (308, P8).
- Hosts stayed with relays that heard no leader, and were 11 s late off a rolled-back build (321, P5).
- Faults of the lab (304, 306).

## The round at c97c5eb

    fleetwave-lab chaos --minutes 4 --seed S [--controllers 5] [--drafts] [--chores LIST] --out DIR
    fleetwave-lab run FILE --out DIR
    fleetwave-lab explore --seeds 10000
    make planted
    go test ./internal/lab/breakin ./internal/control/controller

The product was fixed twice meanwhile, so the check was made three times. Only the checker and the simulator changed between
c97c5eb and this entry.

| Commit | Chaos seeds | Rollouts | Faults | Failed | Scenarios | `explore` | Planted | Attacks |
|---|---|--:|--:|---|---|---|---|---|
| b27c4d8 | 7001 to 7007 | 499 | 616 | 7002 | 15 of 15 | 3 seeds failed | 13 of 13 | passed |
| 99df5df | 7002, 7011 to 7017 | 611 | 716 | none | 41 of 41 | | | |
| **c97c5eb** | 7102, 7111 to 7116 | 512 | 599 | 7112 | 42 of 42 | clean | 13 of 13 | passed |

The 42 are all of `scenarios/faults`, and `smoke`, `split-rollback`, `every-fault`, `host-faults`, `store-faults`,
`controller-disks`, `thin-store-link` and `slow-shipper`. Four are new, with several faults at once on uneven fleets
under load: `narrow-waves`, `dead-gateways`, `trains-and-damage` and `drafts-and-rollbacks`. They found nothing. A run
of `half-a-percent` at b27c4d8 was stopped by hand, and is not counted. At c97c5eb four chaos runs had chores, three had
drafts and two had five controllers, and none of 1.2 million requests to the programs failed without an excuse.

Each of the 42 was then run twice more at 44a9345, whose product is that of c97c5eb, and all 84 runs passed.

### What failed

- **The product, P1.** `explore` seeds 3020, 3995 and 5719. A leader was frozen with a rollback that was not yet
  durable, and the entry was lost. On waking it showed that ending, after the next leader had shown a rollback with
  another reason. Fixed in c97c5eb. It was never seen on real processes.
- **The lab.** Seed 7002. A power loss undid a wipe that had not been synced, and the lab took the rightly refused
  restore for done. Fixed in 99df5df, where the seed passes.
- **The checker.** Seed 7112. A store was revoked, so a build that had run before was no longer ready. No host started
  it until it was. With aad32fe the same record passes.

Both fixes to the lab were reviewed, and so was e97b312, which tells the checker that only 2,000 shipped commits are
listed. With that version every other record is judged as before, and the 12 planted bugs that leave a history are still
caught.

### What the checker excuses

A second, cruder reading of the records excused nothing. It found no refused write that was later read, and no success
short of 99.5%. All that it did find is within what [GUARANTEES.md](../docs/GUARANTEES.md) and
[The manual](../docs/PRODUCTION.md#controllers) allow:

- Eight programs started with a damaged payload. Each time the damage came within about 30 ms after the fork (P2).
- Two cut-off hosts started a last good build whose withdrawal they had not heard of (P4).
- After a restore from a backup, some rollouts ended otherwise than before, and builds that had been rolled back since
  the backup ran again.

### Not checked then

- The other files in `scenarios/`, which [the measurements](measurements-at-0.2.0.md) and [the measurements](measurements-at-0.2.0.md) measure.
- Fleets over 200 hosts, separate machines, and any speed. The attacks run with no faults beside them.
- That a rollback downloads nothing; that a dead shipper's drafts are removed; that a status is as old as it says.
- Under faults: retiring a host or a store; overruling with an old disk; restoring from a log that lags; a node that
  enrols between a backup and its restore; that a refused maintenance order never runs; a force push; an upgrade to
  another version in this round, or going back to an older one; a stolen relay's revocation; the cap on a host;
  `doctor`, metrics and webhooks.

## The first release

Somebody who wrote none of the product wrote a program, clients and a checker of their own, and used only the command line. Each case has a real fleet in namespaces: three
controllers, two each of stores, relays and builders, and about six hosts and four canaries, with a Redis for each region, a git server and a package mirror. The cases make
those things fail, mix the features, and leave many faults unhealed. Every record is checked for P1, P2, P3, P5 and P9, besides what its case demands.

The cases found about twenty defects over three rounds, and reviewers of the fixes a dozen more. [rare-states.md](rare-states.md) has the last of them. The whole check was then repeated:

| Check | Commit | Result |
|---|---|---|
| The outsider's 209 cases, with 991,606 requests, 1,133 commits and 738 faults | `5189706` | 198 pass. 11 fail in a way that the documents now state. |
| `explore`, 138,650 seeds in all | `f6f1073` to `8309b17` | 32 failed. Of the last 47,200, three did. |
| `chaos --mixed --minutes 3 --hosts-per-region 2`, 36 runs with 2,410 faults | `d00ae35` and `8309b17` | None failed. |
| `incidents --count 1000` | `bce452c` | No wrong revert; [7.0% of culprits missed](lab-incidents.md#figures). |
| `make planted` | `5189706` | 33 of 33 caught. |
| `.ci/run` in a clean clone, five times in a row | `5189706` | All passed, in nine minutes each. **A sixth run failed;** see below. |

The eleven are in [the manual](rules-in-0.2.0.md#known-failures) or [the manual](rules-in-0.2.0.md#who-is-blamed). The worst are a broken package, which gets one sound commit reverted, and a host with a
read-only disk, which ignores a rollback. In three, a program that meets an outage only after it is ready gets a sound build barred.

**Five green runs did not show that nothing fails now and then.** The sixth failed two tests, and both were races in the product. A stranger's connection could be evicted
after its answer had begun, and before it had been sent. And a damaged chunk could be fetched again before `Verify` returned, so the crash that it had caused counted against the build.
Each is fixed and has a test of its own, and neither old test was changed.

**Tests that were changed,** each read by somebody else:

- The script `revert` failed once in CI. A second builder had pushed the revert that the test meant to ask for, as it may. The test now waits until both have been refused.
- One run of `incident-day` had a violation because the lab killed a program before its first line of log. The checker now knows that, if the run's reason names the signal.
- `TestContainers` failed in the seventh run. It looked for a line break before each line, and the program had written the log's very first line before the supervisor did.
- The planted bug `revert-without-a-trial` was missed once. It shows in one seed of twelve, and had only 20. It now has 100.

**Not checked by the outsider:** partitions, slow links, wrong wall clocks, lost unsynced writes, more than 14 hosts, the 0.5% rule, S3, containers, conflicting reverts and most of P11.
Only the project's own tests and its lab cover those.
