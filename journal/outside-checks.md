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

## Parts of them, at three later commits

Fixes went on landing, so the random scenarios, and those nearest to the new fixes, were played with further seeds, on four cores.

At 1bb38bb, `mixed` for five minutes with each of two seeds, and the three random days with four other scenarios:

    PASS: 0 violations in 0 of 2 scenarios, 0 conflicts, 0 harness errors; 80 rollouts, 341 faults, 204 orders, 1216 starts, 32861 requests, 324 s, seed 7311 7312
    PASS: 0 of 7 scenarios failed, 0 violations, 0 harness errors; 184 commits, 5 reverts, 141 rollouts, 82 faults, 1879 starts, 20464 requests, 12822 answers of where, 248 s, seed 7313

At 671b26b, 13 scenarios of `check/fleet`, with `mixed` for four minutes, and 24 of `check/trains`:

    FAIL: 1 violations in 1 of 13 scenarios, 1 conflicts, 0 harness errors; 95 rollouts, 253 faults, 155 orders, 1108 starts, 32066 requests, 483 s, seed 7321
    FAIL: 2 of 24 scenarios failed, 2 violations, 0 harness errors; 295 commits, 16 reverts, 253 rollouts, 106 faults, 3207 starts, 49766 requests, 29295 answers of where, 454 s, seed 7322

| Check | Scenario | Bug | What happened |
|---|---|---|---|
| `check/fleet` | `upgrade` | F8 | The same as above. At 0757d9b, which has the fix, it passed with seed 7331. |
| `check/trains` | `second-culprit-without-canaries` | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. It passed at e610f9b, but eb88945 undid that fix, because it shipped builds whose source was not in the repository. |
| `check/trains` | `random-day-without-canaries` | X-doomed, which is new | No commit shipped for six minutes, and nobody was asked in time to revert the culprit. See below. |

**X-doomed.** Without canaries, a commit that crashes was named after 33 s, and was not reverted, because it could have no trial. Any later commit might have been
the fix, so the train rolled them out one by one. 43 more rollouts failed on hosts, and 32 of those ended after the last push. `status` sets `needsFix` only
when nothing is left to try, which was after 407 s. It lists the culprit, but leaves out the warning that it "needs a fix or a revert" while any later commit
is rolling out. The scenario's operator waits for `needsFix`, and so never reverted it. All three rules were the same at f3092f0.

## At 26a4aeb

Somebody who wrote none of the product ran both checks, whole and unchanged, with the seeds 8101 and 8102. They ran at the same time on four cores, which
other scenarios shared, so those cores were hardly ever idle.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 288 rollouts, 904 faults, 617 orders, 2721 starts, 104690 requests, 966 s, seed 8101
    FAIL: 4 of 73 scenarios failed, 10 violations, 0 harness errors; 520 commits, 37 reverts, 421 rollouts, 152 faults, 5278 starts, 167414 requests, 39982 answers of where, 1581 s, seed 8102

| Check | Scenario | Bug | What happened |
|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | F4 | Every host obeyed the rollback at once, but four tries of the order were each answered with "unknown". The ending was shown 37 s later, as out of time. |
| `check/trains` | `outage-in-the-last-wave` | T11 | A sound build was barred, and its commit named, for an outage of the traffic. |
| `check/trains` | `stranger-at-a-trial`, `stranger-in-a-wave` | S16 = T12 | A stranger's requests got a sound build barred, and at the trial its commit reverted. |
| `check/trains` | `second-culprit-without-canaries` | T20 | The second culprit was never named. `status` gave a range of three commits. |

All four were among the README's known issues at that commit. No scenario needed a second try, and the judges caught all of their doctored records.
The conflict is the same as before, in `withdrawn-cut-off`.
