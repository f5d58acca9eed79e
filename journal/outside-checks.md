# The checks from outside

`check/fleet` (rollouts, hosts, stores and controllers) and `check/trains` (the path of a commit) run every node as its own process, record
what clients send and get back while nodes fail, and judge that record against a frozen list of promises. They share no code with
Fleetwave, and a broken promise fails even if it is a known issue. Every result here is that of a first run. A seed fixes the choices, but not the timing.

## At f3092f0

Both ran with seed 1, before any of [the bugs](bugs/README.md) was fixed. The first line is that of `check/fleet`, and the second that of `check/trains`.

    FAIL: 25 violations in 14 of 47 scenarios, 2 conflicts, 0 harness errors; 301 rollouts, 961 faults, 733 orders, 2900 starts, 118991 requests, 597 s, seed 1
    FAIL: 37 of 73 scenarios failed, 72 violations, 0 harness errors; 557 commits, 42 reverts, 453 rollouts, 157 faults, 5634 starts, 159015 requests, 53609 answers of where, 880 s, seed 1

## At e610f9b

Somebody who wrote none of the fixes ran both checks, whole and unchanged, with new seeds: 7301 for `check/fleet`, and 7302 for `check/trains`.
They ran at the same time, on 32 cores that other work kept at a load of 65 to 270.

    FAIL: 2 violations in 2 of 47 scenarios, 1 conflicts, 0 harness errors; 302 rollouts, 921 faults, 629 orders, 3122 starts, 95387 requests, 593 s, seed 7301
    FAIL: 3 of 73 scenarios failed, 9 violations, 0 harness errors; 521 commits, 37 reverts, 428 rollouts, 150 faults, 5636 starts, 150402 requests, 40940 answers of where, 667 s, seed 7302

| Check | Scenario | Bug | What happened |
|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | [F4](bugs/F4-no-rollback-without-stores.md), the part that is left | With one controller and both stores down, every host obeyed a rollback within 0.2 s. But the order was never confirmed, and the ending was shown only 39 s later, at the deadline. |
| `check/fleet` | `upgrade` | F8 | A connected host booted into an agent whose rollback had been shown 2.3 s before. |
| `check/trains` | `outage-in-the-last-wave` | T11 | An outage of the traffic, with no host left on the old build to compare with, got a sound build barred and its commit named. |
| `check/trains` | `stranger-at-a-trial` | S16 = T12 | A stranger's requests to the canaries got a sound commit named, barred and reverted. |
| `check/trains` | `stranger-in-a-wave` | S16 = T12 | A stranger's requests to a wave got a sound build barred and its commit named. |

All four bugs were known to be open at that commit. All five scenarios failed at f3092f0 too. No scenario needed a second try, and the judges caught all of
their doctored records (25 and 28). The one conflict is the exception to P4: in `withdrawn-cut-off`, a host that could reach nobody, and had nothing
running, started its last good build, which had been withdrawn.
