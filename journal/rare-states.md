# What many more seeds found in the judge

## The problem, and how we knew

The new judge had passed 2,000 seeds of `explore` and two outsiders. At `f6f1073` we gave it 29,250 seeds and 20 runs of `chaos --mixed`, on
other machines. 15 seeds failed, and nine of the runs. Nearly all were in code that had been added late, to mend what the outsiders had found, and that
had then had only its own small test. **Our wrong guess was that a fix which passes its test and a few hundred seeds is done.**

## In the product

Each has a test that fails without its fix, except the host's pause between tries, for which there is only the seed.

| What happened | Found by | The cause, and the fix |
|---|---|---|
| **Bad settings that had been replaced rolled out,** once an operator had rolled their successor back. | one `chaos` run | A change that is replaced during its own rollout stays in the queue, in case that succeeds. Nothing took it out if it failed. `explore` had no rule against this, and with one it failed 12 seeds of 250. |
| **A sound commit was convicted.** | one seed | Somebody's revert was itself reverted, and so was left out of the builds. What it had taken out then came back between two neighbours. That now stays out until the commit that really brings it back. |
| A bad build was tried 160 times in one stage. | two seeds | The only host that could judge it had failed in an outage, and each try restarted the five minutes after which a host forgets that. One host of two is now believed once it is well. |
| The train stood still for good. | two seeds | A commit whose probe ends an incident goes first. The stable build's probe counted for an old commit with the same build, which the train may not take. |
| A verdict was followed by a false incident. | five runs | The stable release's failures from before the rollout were taken for new ones. |
| A verdict in a later stage withdrew nothing. | one seed, one run | The rollout repeated the stable release. To fail on the release that hosts fall back on is now an incident. |
| A host served a rolled-back build for 21 s. | one seed | Its last start of the stable build had met an outage, and it waited 15 s for the next. It now waits 4 s at most while such a build serves. |
| A stage waited five minutes because one host had met an outage. | one run | Only a second stall in a row costs that much now. The first costs one minute. |

Eight seeds pointed at a ninth defect without showing it. In each, a host on a link too slow for an ordinary permit was borrowed to probe an incident. Had the link
stayed slow, the incident would never have ended. The hosts now take turns of ten minutes. In a stop-first service only those do that have failed already.

## What the fixes broke

A reviewer tried the nearest variant of each, and found three regressions and one fix that was half done, within five minutes.

- We had first believed *every* host for five minutes after an incident. Hosts that began to crash just then could get a sound build barred.
- A failure after a verdict was taken to be new only if the host's count had grown. Counts stop at 20, so one long outage hid every later one.
- A change that came back from a failed rollout was forgotten even if its successor had been rejected, and so replaced nothing. A good password was lost.
- The turns of borrowed hosts went round only once.

## In the checkers

Four rules could object to histories that were sound. The reviewer found that we had made two of them too loose, and tightened them again.

- Those eight seeds failed because the checker counted a late permit, for a group that the host had left, as one that it could have used.
- An incident may begin just after a verdict, so a host may be borrowed without a rollout that ended for that cause. But all five runs that this rule had
  failed were the false incident above, and our first change would have hidden three of them.
- With a leader's clock wrong, a canary run was taken to be no older than its service's deadline. One had waited 50 s for a leader.
- New settings for the stable build were taken to spread a build that had failed on canaries.

`explore` also left commits out all at once, where a builder undoes them one by one, the newest first.

## The second round

At `359ebfc`, 39,800 new seeds and 15 runs of `chaos --mixed` had nine failures and one. That is half the rate of the first round for `explore`, and a seventh for `chaos`.
Meanwhile the outsider tried reverts that bring back the bytes of an earlier release, which neither generator makes often.

| What happened | Found by | The cause, and the fix |
|---|---|---|
| The train stood still. | two seeds | Commits were built without a fault that a later commit had fixed, and that would therefore never be reverted. The walk along the branch is now made a second time when that shows. |
| A host on a slow link never went back to its last good build. | two seeds | Two releases were compared by address. That matched in the unit test, which built its goals in memory, and never on a real host. The test now copies them. |
| A sound commit was named, with one canary. | one seed | Before a service's first success there is no stable release to try between failures, so one outage counted three times. The parent now serves for that. |
| **A rejected build rolled out every 7 s, for ever.** | the outsider | The last stage still ran those bytes, so they could not be barred. The verdict now counts against that commit alone. We first froze the service instead, and the thaw brought the build back. |
| A rollback in the first stage took the last one back too. | the outsider | The same bytes again. It is now refused, with the two commands that say which is meant. |
| A commit that had shipped long before was named. | the outsider | A bar is on a hash, and so fell on every commit with those bytes. |
| After two stalls, a new commit waited five minutes. | the outsider | It was the turn of an older commit's retry, which first had to pause. A new commit now goes ahead of that. |
| **A mirror that served a broken package got every commit reverted.** | the outsider | See below. |
| Each short absence of a probing host cost a stop-first service another healthy one. | the outsider | A host that is down already is now waited for, for ten minutes. |
| One service whose builds hung took every builder. | the outsider | A job for the newest commit could never be preempted. It now yields to a service that has no builder, unless it is its own service's oldest. |
| **Five sound commits took a whole region of a stop-first service down.** | the outsider | Its database was down, and it was the last stage. Any pass or success elsewhere ended the incident, so each commit began afresh there, on healthy hosts. An incident now ends only where it showed. The stage tries each new release once meanwhile, on the hosts that are down. |
| A rollout whose last host was retired waited for its deadline. | the outsider | It now ends at once, as stalled. |

The fixes for stop-first probes and for hanging builds each passed their unit test and failed on real processes. One had let the train leave instead, and the other counted claims that had expired.

**The broken package is bounded, and not cured.** A trial on hosts compares a new build with the parent's old one, so whatever has changed around the build counts against the
suspect. The cure is to build the parent again, and to try that build if its bytes differ. That adds a build to every revert and, where builds are not reproducible, a second
trial, on the path that sets the p99. We did not build it. Instead, a culprit that directly follows another is reverted only once something newer has passed. So one
sound commit is reverted, where the limit was 30 an hour, and two real faults in a row cost about two builds more.

For the build that could not be barred we also thought of a bar that holds in one stage only. Permits, goals and the checker all take a bar to be absolute, and we would not weaken that for so rare a case.

Three seeds and the run of `chaos` were sound histories that the checkers did not know, and one seed was [the late ending](everything-mixed.md#the-two-failures-that-were-left) that stays.

## The third round

12,800 seeds at `d00ae35` found only the late ending, and eight runs of `chaos` nothing. 9,600 more, at `5ace724` and `a20e790` and about half of them with stages and outages, found four rare defects.

| What happened | The cause, and the fix |
|---|---|
| A build was removed from the disk just as it was started. | A goal dropped it between the agent's order and the supervisor's answer. It is now kept until the answer. |
| Replaced settings rolled out, once more. | One rollback ended their rollout and rejected their successor, which then seemed to have replaced nothing. |
| A host started its last good build without a permit, too soon, in two seeds. | It had had a permit for the fallback, and the goal changed before it could use that. Such a permit now counts as contact. |

A reviewer of the second round's fixes found a bad build that rolled out every 7 s while a later stage was silent, and a rejected commit that shipped again once the last stage had moved on. Both are mended.
What stays is the price of the guard against broken packages: of three real culprits in a row, only the first is reverted.

## The last round

At `8309b17`, 47,200 new seeds had three failures, and 28 runs of `chaos --mixed` with 1,879 faults had none.

- **Seed 51400974, the product: a sound commit was convicted.** A force push dropped a revert, and the same revert was then seen again. Its first, dropped record still ended the
  leaving out of its culprit, so the next commit was built with the fault. Fixed.
- **Seed 51601739** is the late ending: a bare majority had no store for a minute, and entries were then lost with a disk, twice.
- **Seed 51801761, the checker.** A bad commit lost a fair trial. The first round's parent started just after the suspect's last crash, and the lab killed it three seconds after that
  round had ended. The checker takes that for a parent that failed. We have left the rule as strict as it is.

The rate of failed seeds fell from one in 2,000 to one in 16,000 over these rounds, and each round still found something new. More seeds would find more.
