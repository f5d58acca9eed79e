# H5. A build that took its host down reached every host, and was not barred

## How it showed

A program killed its agent and its supervisor 5 s after each start, as a kernel panic would. No failure was counted, so the waves opened on time. Five
hosts went down 47 times, and the ending said that the build may be shipped again.

## Cause

Only the agent's memory knew what had been running.

## Fix

Before it starts a candidate, a host saves `running` in its record (`reconcile/hostloss.go`). `fleetwave drain` clears that. A new agent that finds it, and no such
program, counts a failure. The first starts the bake again and blames nobody, since a rack's power cut looks the same. The second counts as two separate failures of the
build, so that host accuses it, and the leader adds a second host as for any failure. The third makes the host give up. If the second host is down just then, the
leader waits a minute for it before it adds another.

A build that freezes its host for good is still never reported. Its wave cannot finish, and it is barred if it silences three hosts.

## Cost

By reasoning: one more save before a candidate's first start, and one after it has stopped. Two power cuts during one rollout, on each of two hosts of a small wave,
bar a sound build. `Record` has two new fields.

## Tests

`reconcile/testdata/host-loss.txt`, `rollout.TestASecondHostThatGoesDownGetsTimeToComeBackBeforeAThirdIsAdded` and
 `agent.TestAHostThatGoesDownUnderACandidateCountsThatUnlessItWasDrained`.

## Attacked

The reproduction was run again. On real processes, three orderly reboots of both hosts of a first wave counted against nothing, and the rollout succeeded.

Seed 61200022 of `explore` later barred a sound build by this rule: one host went down twice, and a regional outage failed the build on another. That was [X5](X5-one-host-went-down-twice.md).

In seed 94510127 a canary run failed by this rule, and `explore` took that for a false report. Its checker now knows the rule: see [the second reading](../fault-tests-after-the-fixes.md#a-second-reading-of-four-changes-to-the-lab).
