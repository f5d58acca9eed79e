# The checks from outside

`check/fleet` (rollouts, hosts, stores and controllers) and `check/trains` (the path of a commit) run every node as its own process, record
what clients send and get back while nodes fail, and judge that record against a frozen list of promises. They share no code with
Fleetwave, and a broken promise fails even if it is a known issue. Every result here is that of a first run. A seed fixes the choices, but not the timing.

## At f3092f0

Both ran with seed 1, before any of [the bugs](bugs/README.md) was fixed. The first line is that of `check/fleet`, and the second that of `check/trains`.

    FAIL: 25 violations in 14 of 47 scenarios, 2 conflicts, 0 harness errors; 301 rollouts, 961 faults, 733 orders, 2900 starts, 118991 requests, 597 s, seed 1
    FAIL: 37 of 73 scenarios failed, 72 violations, 0 harness errors; 557 commits, 42 reverts, 453 rollouts, 157 faults, 5634 starts, 159015 requests, 53609 answers of where, 880 s, seed 1

Each scenario that failed is listed with its bug in the two folders' READMEs: F1 to F10, C1 and H17, and T1 to T28. Of the trains' 37, 33 failed for their own bug.
`secrets`, `random-day` and `random-day-with-ci` met T10, and `random-day-without-canaries` met T7. Those four depend on timing: a random day that passes once does not show that a bug has gone.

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

## At cff42733

Somebody who wrote none of the product ran both checks, whole and unchanged, with the seeds 9101 and 9102. They ran at the same time on four cores, which other
scenarios and other work shared. The machine's load was 150 to 620, and for about 100 s the controllers of nearly every scenario that was running kept losing their leaders.

    FAIL: 3 violations in 2 of 47 scenarios, 1 conflicts, 0 harness errors; 240 rollouts, 627 faults, 465 orders, 2063 starts, 85434 requests, 1025 s, seed 9101
    FAIL: 6 of 73 scenarios failed, 6 violations, 0 harness errors; 437 commits, 29 reverts, 369 rollouts, 140 faults, 4779 starts, 168516 requests, 30555 answers of where, 1993 s, seed 9102

| Check | Scenario | Bug | What happened |
|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | F4 | The rollback was committed, but could not be confirmed. |
| `check/trains` | `second-culprit-without-canaries` | T20 | The second culprit was never named. |
| `check/trains` | `bad-build-in-a-traffic-outage` | [X6](bugs/X6-a-slow-moment-in-a-trial.md) | Two trials ended as incidents, so the revert was late. This record gave the cause. |
| `check/trains` | `errors-on-canaries` | X6, in a new form | One trial did the same with no outage at all, and `status` showed an incident while nothing was down. |
| `check/trains` | `three-culprits-in-a-row` | The cost of [T5](bugs/T5-reverted-after-its-fix.md)'s fix, as in N5 | All three were reverted, and the rest was live after 124 s of the 120 allowed. The first two reverts each waited over 40 s for builds and runs of later commits. |
| `check/trains` | `outage-in-the-last-wave` | The cost of T11's fix | Nothing was barred or named. The second rollout succeeded after 62 s of the 60 allowed, since each wave waited 15 s for a verdict. |
| `check/fleet` | `mixed` | Put down to the machine | In those 100 s no leader lasted, so a rollout with a deadline of 30 s ended after 99 s, and a controller did not answer in time. The stalls that the harness saw were under 1 s, so it counted both. |
| `check/trains` | `random-day` | Put down to the machine, and N5 | Two culprits lay on top of each other after an outage. The first was reverted after 164 s. Then there was no leader for a minute, and the second was not reverted in time. |

No ending changed, nothing confirmed was lost, and no sound commit was barred or reverted. The judges caught all of their doctored records, and the conflict is the usual one in `withdrawn-cut-off`.
Both scenarios with a stranger passed for the first time.

The further scenarios of both checks ran with the seed 9103, and with version 0.1.0 as the previous one. That includes its upgrade under load, with rollouts in progress.

    FAIL: 2 violations in 1 of 16 scenarios, 0 conflicts, 0 harness errors; 229 rollouts, 466 faults, 654 orders, 1856 starts, 112999 requests, 803 s, seed 9103
    PASS: 0 of 5 scenarios failed, 0 violations, 0 harness errors; 32 commits, 4 reverts, 30 rollouts, 73 faults, 352 starts, 7939 requests, 2925 answers of where, 142 s, seed 9103

The failure is `first-upgrade-twice` (X-firstupgrade). At 12503901, which has the fix, it passed with the seed 9107.

## Parts of them, at a40a71bb

The load was now 75 to 220. These runs do not undo the failures above. They were made to tell the machine's share in those: `mixed` for four minutes, and
`random-day`, `three-culprits-in-a-row` (72 s), `outage-in-the-last-wave` (31 s) and the two with a stranger.

    PASS: 0 violations in 0 of 1 scenarios, 0 conflicts, 0 harness errors; 32 rollouts, 158 faults, 87 orders, 705 starts, 13808 requests, 268 s, seed 9105
    PASS: 0 of 5 scenarios failed, 0 violations, 0 harness errors; 69 commits, 9 reverts, 56 rollouts, 25 faults, 1069 starts, 23666 requests, 6170 answers of where, 266 s, seed 9106

Six scenarios are new: `roles`, `wiretap`, `stolen-host-key`, `comparisons`, `no-flipping` and `names-of-metrics`. While they were being written, the first two failed for mistakes of their own.

    PASS: 0 violations in 0 of 6 scenarios, 0 conflicts, 0 harness errors; 23 rollouts, 11 faults, 42 orders, 108 starts, 5080 requests, 118 s, seed 9104

The first reproductions of the bugs of version 0.1.0 were run too, but for those of F and T, which are scenarios of these checks. Of 101 bugs two show. H16 is a known issue: the host served after 44 s.
The reproduction of [C11](bugs/C11-the-state-outgrows-its-limit.md) multiplies one service's size, and so cannot see the budget that all now share.

**Still not checked from outside:** forged goals, permits and proofs (D70); 10 GB and 120,000 hosts (B1); the promised minutes at their full length; sign-in through a provider;
pull requests, a forge's own webhooks, comparisons on canaries, two services in one repository, and images that builders make.

At bfd1b84d, which has the fix of X6, `slow-moment-in-a-trial`, `errors-on-canaries`, `bad-build-in-a-traffic-outage` and `three-culprits-in-a-row` (51 s) were played once more:

    PASS: 0 of 4 scenarios failed, 0 violations, 0 harness errors; 11 commits, 6 reverts, 9 rollouts, 1 faults, 182 starts, 26831 requests, 2190 answers of where, 113 s, seed 9108

## At 9238ae9d

Somebody who wrote none of the product ran both checks, whole and unchanged, with the seeds 10101 and 10102. They ran at the same time on twelve cores, which were 5 to 30% idle.
The binary was built with a plain `go build`, and so was linked dynamically, unlike the one that `make` builds.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 293 rollouts, 913 faults, 631 orders, 2879 starts, 107132 requests, 583 s, seed 10101
    FAIL: 1 of 73 scenarios failed, 1 violations, 0 harness errors; 532 commits, 33 reverts, 439 rollouts, 165 faults, 5461 starts, 147919 requests, 42055 answers of where, 587 s, seed 10102

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | Every host obeyed the rollback within 0.3 s, but four tries of the order were each answered with "unknown". The ending was shown 38 s after the order, as out of time. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |

Both are among the README's known issues. The judges caught all of their doctored records (25 and 28), and the conflict is the usual one in `withdrawn-cut-off`.

All the further scenarios ran with the seed 10103, the same binary, and version 0.1.0 as the previous one.

    FAIL: 1 violations in 1 of 23 scenarios, 0 conflicts, 0 harness errors; 282 rollouts, 642 faults, 786 orders, 2329 starts, 83149 requests, 438 s, seed 10103
    PASS: 0 of 6 scenarios failed, 0 violations, 0 harness errors; 34 commits, 5 reverts, 32 rollouts, 78 faults, 383 starts, 14237 requests, 3628 answers of where, 137 s, seed 10103

The failure is `containers`, and the mistake was the checker's: every host refused the first build, saying that "containers need a static fleetwave". So that scenario was played again, with the binary of `make build`:

    PASS: 0 violations in 0 of 1 scenarios, 0 conflicts, 0 harness errors; 11 rollouts, 31 faults, 33 orders, 97 starts, 4225 requests, 123 s, seed 10103

The first reproductions of the bugs of version 0.1.0, but for those of F and T, ran with that static binary too. Of 101 bugs the same two show as before. H16 is a known issue: the host served after 46 s.
The reproduction of C11 still multiplies one service's size, and so cannot see the shared budget. Those of O and S ran twice, and did not show either time.

047f7d2c, which undoes the fix of X39, came after this commit, so these runs say nothing of it.

## At 7548bf68

Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 10201 and 10202 and the static binary of `make build`. They ran at the same time on twelve cores.
Other work shared the machine and its disk. For about 90 s at the start, synced writes were very slow: all twelve scenarios of `check/trains` that were running lost a leader, and in ten a controller said that a write had hung for over 5 s.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 309 rollouts, 947 faults, 660 orders, 3360 starts, 111918 requests, 634 s, seed 10201
    FAIL: 3 of 73 scenarios failed, 3 violations, 1 harness errors; 492 commits, 32 reverts, 373 rollouts, 135 faults, 4563 starts, 171871 requests, 46985 answers of where, 490 s, seed 10202

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | The rollback was committed, but could not be confirmed. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |
| `check/trains` | `three-culprits-in-a-row` | D39 | Put down to the slow disk, as in [X20](bugs/X20-no-leader-on-very-slow-disks.md) | Nothing was reverted in the 120 s allowed. There was no leader for 54 of them, and for 40 more the leader stalled or took seconds for each write. The first culprit's trial had reached its second round when the time ran out, so the record does not show how it would have ended. |
| `check/trains` | `random-day-without-canaries` | D34 | The same | While the disk was slow and controllers were being frozen and killed, seven tries of `secret set` were refused or left unknown, and the scenario's admin gave up. That is the harness error. The scenario then waited for that secret, which no log shows as committed. Every host served the tip of the branch, with the secret that had been confirmed. |

F4, T20 and X20 are among the README's known issues. No ending changed, nothing confirmed was lost, and no sound commit was barred or reverted. The judges caught all of their doctored records (25 and 28),
and the conflict is the usual one in `withdrawn-cut-off`. No scenario was played again. Since its admin stopped early, that random day says nothing of settings and secrets.

All the further scenarios ran with the seed 10203, and with a static build of version 0.1.0 as the previous one. The conflict, in `cold-mixed`, is of the same kind.

    PASS: 0 violations in 0 of 23 scenarios, 1 conflicts, 0 harness errors; 292 rollouts, 644 faults, 835 orders, 2659 starts, 84812 requests, 455 s, seed 10203
    PASS: 0 of 6 scenarios failed, 0 violations, 0 harness errors; 34 commits, 5 reverts, 31 rollouts, 73 faults, 405 starts, 14390 requests, 3670 answers of where, 162 s, seed 10203

The first reproductions of the bugs of version 0.1.0 ran beside them, but for those of F and T. Of 101 bugs the same two show as before. H16 is a known issue: the host served after 58 s.
The reproduction of C11 still multiplies one service's size, and so cannot see the shared budget.

The fix of X44 (ec46b8a5, 44af38ee) and the mend of X43's (aa4c5b37) came after this commit, so these runs say nothing of them.

## At 02dddbc9

The code is that of 44af38ee. Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 10301 and 10302 and the static binary of `make build`. They ran at the same time on twelve cores.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 281 rollouts, 840 faults, 587 orders, 2599 starts, 93133 requests, 599 s, seed 10301
    FAIL: 1 of 73 scenarios failed, 1 violations, 0 harness errors; 523 commits, 35 reverts, 425 rollouts, 154 faults, 5461 starts, 147168 requests, 35764 answers of where, 480 s, seed 10302

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | Every host started the earlier build within 0.1 s, but four tries of the order were each answered with "unknown". The ending was shown 38 s after the order. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |

Both are among the README's known issues. The judges caught all of their doctored records (25 and 28), and the conflict is the usual one in `withdrawn-cut-off`.
`three-culprits-in-a-row` (76 s) and `random-day-without-canaries`, which had failed on the slow disk, passed.

All the further scenarios ran with the seed 10303, and with a static build of version 0.1.0 as the previous one.

    FAIL: 1 violations in 1 of 23 scenarios, 0 conflicts, 0 harness errors; 301 rollouts, 632 faults, 820 orders, 2569 starts, 83808 requests, 410 s, seed 10303
    PASS: 0 of 6 scenarios failed, 0 violations, 0 harness errors; 34 commits, 5 reverts, 31 rollouts, 75 faults, 376 starts, 14234 requests, 3707 answers of where, 138 s, seed 10303

**The failure is `new-version`, and it is a new bug (P8, D31).** It is now the known issue [X45](bugs/X45-an-old-commands-repeat-is-refused.md).
The controllers had been upgraded, and the command line was still that of 0.1.0, as the order of an upgrade requires. `resume app` was carried out.
Another rollout began, and the same command with the same key was then refused with exit code 4: the key "belongs to a different order (steer, for app), which was carried out". It should have got the first answer.
The old command line fills in the service's latest rollout and does not send `by_service`, so the digest that [the fix of O2](bugs/O2-F1-one-key-two-orders.md) added covers a rollout that the operator never named.
By the code, `pause`, `promote` and `abort` do the same. The order did not run twice. The scenario was not played again.

The first reproductions of the bugs of version 0.1.0 ran too, but for those of F and T, in two parts so that no Go was compiled beside the checks.

    1 of 57 bugs show: H16; not tried: none
    1 of 44 bugs show: C11; not tried: none

H16 is a known issue: the host served after 56 s. The reproduction of C11 still multiplies one service's size, and so cannot see the shared budget.

## At 2b0c45c4

This commit has the last fix of [X40](bugs/X40-a-restart-of-all-controllers-loses-time.md), to the controllers' clock. Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 10401 and 10402
and the static binary of `make build`. They ran at the same time on twelve cores. Other work shared the machine, whose load reached about 270.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 288 rollouts, 839 faults, 603 orders, 2764 starts, 100651 requests, 585 s, seed 10401
    FAIL: 1 of 73 scenarios failed, 1 violations, 0 harness errors; 494 commits, 34 reverts, 406 rollouts, 153 faults, 5576 starts, 145654 requests, 33676 answers of where, 508 s, seed 10402

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | Every host started the earlier build within 0.2 s, but four tries of the order were each answered with "unknown". The ending was shown 38 s after the order. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |

Both are among the README's known issues, and nothing new showed. The judges caught all of their doctored records (25 and 28), and the conflict is the usual one in `withdrawn-cut-off`. No scenario was played again.

The further scenarios and the reproductions of the bugs of version 0.1.0 were not run again, so these runs say nothing of upgrades from that version, or of restores.
The bug that `new-version` found at 02dddbc9 is still open, as the known issue [X45](bugs/X45-an-old-commands-repeat-is-refused.md).

## At a12d05ce

Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 11101 and 11102 and the static binary of `make build`. They ran at the same time on twelve cores,
and `check/trains` had its data in memory. Other work kept the machine's load at about 100.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 288 rollouts, 894 faults, 607 orders, 2942 starts, 101522 requests, 578 s, seed 11101
    FAIL: 1 of 73 scenarios failed, 1 violations, 0 harness errors; 531 commits, 34 reverts, 421 rollouts, 154 faults, 5472 starts, 146818 requests, 37758 answers of where, 460 s, seed 11102

All the further scenarios then ran with the seed 11103, and with a static build of version 0.1.0 as the previous one.

    FAIL: 1 violations in 1 of 23 scenarios, 0 conflicts, 0 harness errors; 295 rollouts, 680 faults, 816 orders, 2772 starts, 82862 requests, 430 s, seed 11103
    PASS: 0 of 6 scenarios failed, 0 violations, 0 harness errors; 34 commits, 5 reverts, 34 rollouts, 78 faults, 409 starts, 14217 requests, 3723 answers of where, 137 s, seed 11103

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | Every host started the earlier build within 0.2 s, but four tries of the order were each answered with "unknown". The ending was shown 38 s after the order, as out of time. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |
| `check/fleet` | `new-version` | P8, D31 | [X45](bugs/X45-an-old-commands-repeat-is-refused.md) | The command of 0.1.0 carried out `abort app` on upgraded controllers. Another rollout began, and the repeat with the same key exited with 4. |

All three were among the README's known issues, and nothing new showed. The judges caught all of their doctored records, and the conflict is the usual one in `withdrawn-cut-off`. No scenario was played again.
The reproductions of the bugs of version 0.1.0 were not run.

The documents of that commit were also read against [the promises](../test/check/PROMISED.md). The eleven promises in GUARANTEES.md are word for word those of version 0.1.0. By reading only:

- LIMITS.md says that the README has the full list of open bugs. But two of its own known failures have no row there: a sound commit that is reverted because it
  uncovers a second fault (D38, W34), and one outage that fails a comparison in a last wave (D38). Nor has the outage that bars a sound agent in an upgrade from 0.1.0 (W37).
- GUARANTEES.md lists further ways in which an outage gets a sound commit reverted, and does not call them bugs: a dependency that flaps, a commit that notices the outage sooner, and one that is the first to use what is down (D38).
- Its P1 gives F4 as a limit, without saying that it is a bug. Its P3 calls a stop before the successor is ready a bug only if it was in vain, although the promise has `stop-first` as its one exception (B13).
- The changelog says without a condition that a stolen relay can no longer get a build barred, that a late report cannot disguise a trial's order, and that lost time no longer delays an ending. S8, X9 and N1 are open.
- Controllers of 0.1.0 stop once a newer one has led, and some commands and service files that worked are now refused. The changelog records both as costs, but they are less than D74 promised.

The documents now say all of that. The bugs that had no row are [X70](bugs/X70-an-outage-bars-the-agent-after-0.1.0.md) and [X71](bugs/X71-an-outage-fails-a-comparison.md), which are partly fixed,
and [X72](bugs/X72-a-commit-uncovers-an-older-fault.md) and [X73](bugs/X73-an-outage-that-only-the-suspect-feels.md).

## At fcd27638

Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 11301 and 11302 and the static binary of `make build`, and the further scenarios with the seed 11303 and version 0.1.0 as the previous one.
All four ran at the same time, at a low priority, beside a CI. **That was too much:** for some minutes about 1,000 threads waited for 32 cores.

    FAIL: 5 violations in 4 of 47 scenarios, 1 conflicts, 0 harness errors; 264 rollouts, 719 faults, 561 orders, 2606 starts, 84350 requests, 669 s, seed 11301
    FAIL: 6 of 73 scenarios failed, 7 violations, 0 harness errors; 487 commits, 32 reverts, 361 rollouts, 142 faults, 4909 starts, 159471 requests, 31600 answers of where, 590 s, seed 11302
    FAIL: 4 violations in 2 of 23 scenarios, 0 conflicts, 1 harness errors; 243 rollouts, 504 faults, 697 orders, 1896 starts, 82326 requests, 535 s, seed 11303
    FAIL: 1 of 6 scenarios failed, 1 violations, 0 harness errors; 34 commits, 5 reverts, 31 rollouts, 72 faults, 395 starts, 16399 requests, 2188 answers of where, 304 s, seed 11303

| Scenario | Promise | Cause | What happened |
|---|---|---|---|
| `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | The rollback was committed, but could not be confirmed. |
| `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. |
| `permits`, `chaos`, `partitions`, `inherit`, `new-keys` | P1, P5, P9, P10 | Put down to the load | No leader lasted. A rollback was refused, a sound rollout ran out of time, three had no ending 28 to 56 s after their deadlines, and twice no controller answered in time. |
| `traffic`, `broken-canaries`, `full-canary-disks`, `busy-day`, `database-takes-turns`, `webhooks-and-a-forge` | D34 | Put down to the load | The branch was not live within the 90 s allowed. |
| `database-takes-turns` | B16 | Follows from that delay | Two commits shipped together, so the rollback rightly went to the build before both. The scenario expected the one between them. |
| `new-keys` | P4 | The judge, by reading | A wave of two started three hosts, because an operator excluded one and it was replaced. `extra_hosts` leaves out excluded hosts, and the judge does not. |
| `data` | Harness error | Probably the harness | `drain` found the folder locked about 60 ms after an upgraded agent's launcher was killed. The harness waits only until the agent's command line is gone. The rest of the scenario was not played. |

In each scenario that is put down to the load, leaders stepped down for want of a quorum 4 to 11 times, in the same few minutes. That is like [X20](bugs/X20-no-leader-on-very-slow-disks.md), but for want of cores, which X20 does not cover.
That cause is inferred. No judge found a changed ending, a lost decision or a start of a withdrawn build, beyond the usual conflict.
The judges caught all of their doctored records. The reproductions of the bugs of version 0.1.0 were not run.

One of the product's authors then played the six scenarios of `check/trains` a second time, with the same binary and seeds and no CI beside them. All passed.
**The five of `check/fleet`, and `data`, had not been played again** when this was written.

## At 82284fac

Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 12101 and 12102 and the static binary of `make build`. They ran at the same time on twelve cores.
Other work shared the machine, whose load reached about 250.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 308 rollouts, 950 faults, 654 orders, 3169 starts, 112183 requests, 546 s, seed 12101
    FAIL: 1 of 73 scenarios failed, 1 violations, 0 harness errors; 552 commits, 34 reverts, 440 rollouts, 149 faults, 5384 starts, 150410 requests, 50197 answers of where, 427 s, seed 12102

All the further scenarios then ran with the seed 12103, and with a static build of version 0.1.0 as the previous one.

    PASS: 0 violations in 0 of 23 scenarios, 0 conflicts, 0 harness errors; 284 rollouts, 638 faults, 799 orders, 2644 starts, 79735 requests, 396 s, seed 12103
    PASS: 0 of 6 scenarios failed, 0 violations, 0 harness errors; 34 commits, 5 reverts, 32 rollouts, 80 faults, 377 starts, 14365 requests, 3736 answers of where, 125 s, seed 12103

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | The rollback was committed, but could not be confirmed. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |

Both are among the README's known issues, and nothing new showed. The judges caught all of their doctored records, and the conflict is the usual one in `withdrawn-cut-off`. No scenario needed a second try.
Every scenario that was put down to the load at fcd27638 passed. So did `new-version`, which meets [X45](bugs/X45-an-old-commands-repeat-is-refused.md) only by chance: that bug is still open.
The reproductions of the bugs of version 0.1.0 were not run.

**The checks against their first version.** By their differences, they have only gained scenarios and rules, and no limit has changed. The promises have changed only in the column *Judged by*.
A record is judged in parts only after a `restore` or an `overrule`, which none of the first scenarios has.

**Two mistakes of the harness,** both suspected at fcd27638, were confirmed and mended after those runs.

- The judge of a wave's size counted a host that had been excluded and replaced. That was staged: the third host of a wave of two started 3 s after the order. An excluded host now leaves its place from the moment of the order.
  The judge still caught five doctored copies of that record: the third host starts before the order, a fourth starts, the order is refused, it names a host outside the wave, or it comes before the rollout.
- `data` drained a host as soon as its killed agent had no command line. In 11 of 20 tries with a stand-in, such a process still held its lock, and in none once it had ended. The scenario now waits for that, for 10 s at most.

With both mends, `data`, `new-keys` and `self-test` passed with the seed 12105.

Somebody who wrote neither then read both (004d85b3).

- **The wait in `data` is as strict.** It judges nothing, and the drain must still succeed.
- **The judge of a wave's size was not quite as strict, and has been tightened.** It never counted a host that started after its own exclusion. So it passed a sixth doctored copy, which the old judge catches:
  the wave is full, a host outside it is excluded, and that host starts the build. Such a host now counts as having had its place at the time of the order. The judge catches that copy, and four of the first five, made anew.
  The fifth was not tried again. It passes the staged record, a copy in which a member of the wave starts only after its exclusion, and four other records that have an exclusion.
- **That tightening is as strict as what it replaced,** by a third reading. On 200,000 random lists of starts and exclusions its count was never lower, and without an exclusion it was the first judge's. It faulted none of 200,000 honest lists.
  The record does not name a wave's hosts, so a stranger that is excluded while the wave has a free place still looks like a member that was replaced.

**Three changes that only their author had read.**

| Change | Finding |
|---|---|
| The second fix of [X81](bugs/X81-old-failures-made-an-incident.md) | It holds where the leader changes, but is too narrow. The same false incident needs no new leader: [X115](bugs/X115-old-failures-of-silent-hosts.md). |
| The second edit of the planted bug `skip-the-permit` | Sound. The two edits make `mayActivate` return just what the one edit did at a12d05ce. It is caught, by a switch after a rollback (P5). |
| `overtook`, in the lab's rule that rollbacks are fast | Sound, by reading. It excuses a host only if the entry that ended the rollout also made its build the goal again, and the withdrawal is judged by itself. But no story failed when it was made always true. Two new ones do, for the cause and for the time. None tests its build or its stage. |

## At 26040460

Somebody who wrote none of the product ran both checks once, whole and unchanged, with the seeds 12301 and 12302 and the static binary of `make build`. They ran at the same time on sixteen cores.

    FAIL: 1 violations in 1 of 47 scenarios, 1 conflicts, 0 harness errors; 296 rollouts, 965 faults, 638 orders, 2977 starts, 112051 requests, 536 s, seed 12301
    FAIL: 1 of 73 scenarios failed, 1 violations, 0 harness errors; 556 commits, 37 reverts, 439 rollouts, 164 faults, 5789 starts, 160355 requests, 54396 answers of where, 425 s, seed 12302

All the further scenarios ran meanwhile on eight other cores, with the seed 12303, and with a static build of version 0.1.0 as the previous one.

    FAIL: 1 violations in 1 of 24 scenarios, 0 conflicts, 0 harness errors; 298 rollouts, 691 faults, 813 orders, 2511 starts, 86118 requests, 422 s, seed 12303
    PASS: 0 of 6 scenarios failed, 0 violations, 0 harness errors; 34 commits, 5 reverts, 33 rollouts, 77 faults, 403 starts, 15358 requests, 4034 answers of where, 154 s, seed 12303

| Check | Scenario | Promise | Bug | What happened |
|---|---|---|---|---|
| `check/fleet` | `rollback-without-stores` | P5 | [F4](bugs/F4-no-rollback-without-stores.md) | The rollback was committed, but could not be confirmed. |
| `check/fleet` | `new-version` | P8 | [X45](bugs/X45-an-old-commands-repeat-is-refused.md) | A `pause` was repeated with its key 25 s later, and exited with 4. Nothing was done twice. |
| `check/trains` | `second-culprit-without-canaries` | D39 | [T20](bugs/T20-a-second-culprit-without-canaries.md) | The second culprit was never named. The train gave a range of three commits. |

All three are among the README's known issues, and nothing new showed. The judges caught all of their doctored records, and the conflict is the usual one in `withdrawn-cut-off`.
The reproductions of the bugs of version 0.1.0 were not run.

**The documents** were read against the changes since 82284fac. The list of promises and the quoted promises of GUARANTEES.md are unchanged. The README's known issues and `knownbugs/list.txt` have the same 54 rows in the same order,
each with a test and a file here that says it is open. Some omissions were mended: the guarantees did not name X111 or X144, nor X71's lasting outage, and the changelog and SCALE.md did not say that the fix of X143 gives back a part of X47's.

## After the log of records

A model that had written none of the changes played each of the 35 scenarios of `check/fleet` that CI left out, and the four upgrades of `check/trains`, with 0.2.0 as the previous version.
The binaries were from 8bbe2744 to bdc685bd, and the seeds from 8101 to 8105. Other work kept the 32 cores at a load of up to 360. The random scenarios lasted three minutes.

Five of the new or rewritten scenarios failed their first runs, for [two faults of the product and some of the judge](replaced-tests-after-0.2.0.md#what-the-new-scenarios-found), and passed once those were mended. Of the others:

| Scenario | What happened |
|---|---|
| `rollback-without-stores` | It fails as before, on [F4](bugs/F4-no-rollback-without-stores.md). |
| `comparisons` | A build that a command rejects was stalled, and not barred. It followed a bad build, and a command is now taken to look back 15 minutes. The scenario now states `looks_back: 0`, and passes with the same expectations. |
| `new-version-in-a-trial` | It could not be staged, since 0.2.0 has no `revert_after`. It passes now that its file gains the key after the upgrade. |

The rest passed at the first try.
