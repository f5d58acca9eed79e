# One judge, and blame only after a trial

## The problem, and how we knew

An outside review stopped a database for 30 s, and six sound commits of six were reverted. A health blip, a package mirror, a typo in
the build command and two OOM kills did the same. Our own lab had found nothing, because only Fleetwave's nodes ever failed in it. Once
it had [outages](lab-outages.md), it showed the same at once.

There were two causes. Blame compared a failure now with the parent's pass in the past. And the judging had been written several times:
two judges, three copies of "failed where its parent passed", four places that chose a commit and two ways to undo a release. Each copy
remembered its conclusions in fields of the commit, and each order had to reset the right ones. Of the 29 defects, most lay between two copies.

Before any code changed, 37 scripts on real processes were written for those defects, by somebody who did not write the judge. Each was seen to fail.

## The rule

The review came with a model of four rules, over 1,002 incidents. We did not repeat it.

| Rule | Wrong reverts in 1,000 incidents | Culprits missed | p99, s |
|---|--:|--:|--:|
| The parent passed at some time | 1,000 | 0.1% | 331 |
| The tree without the suspect has passed | 4 | 23% | 687 |
| One round of suspect beside parent | 148 | 0.1% | 304 |
| **Two rounds, building ahead meanwhile** | 1 | 0.2% | 318 |

[lab-incidents](lab-incidents.md) has the same count for the real code, old and new.

## Record results, and derive the rest

The log now keeps what each build and each canary run showed. After every entry, one walk along the recent commits (`state/line.go`) derives
suspects, culprits, what is built without what, and one agenda for builders, stores and canaries. `unbar`, `rebuild`, a force push or the
end of an incident only removes or voids results. That one change mended the defects in which a stale decision outlived its evidence.

We considered keeping the conclusions and invalidating them by dependency. It is what the old code did by hand, and was where it had gone wrong.
The price of deriving is a walk of the queue and 50 shipped commits for each entry, and for each dry run.

Two things are still remembered, because they cannot be derived: a bar, which P5 makes final, and a builder's refusal to push.

## Choices that the design left open

- **A trial is one command with two sides.** Two independent runs would have reused more code, but nothing would have made them start together,
  and an outage that begins between the two starts is the very case that a trial is for. The replicated state starts the second round itself,
  so a change of leader cannot leave a trial half done.
- **Each run has a release id of its own.** Otherwise a canary that already serves the parent would not start it afresh, and a program that
  needs its database only as it starts would pass.
- **A control need only outlast the suspect,** by two health checks and at least 2 s. A whole bake would be surer about nothing, since the
  question is whether the world was well when the suspect failed. It must also have been running before that failure.
- **One builder is enough for a trial,** since it builds both commits at once. The second round prefers another builder. Requiring two had left
  the train waiting for ever when one was down.
- **A sound release that fails on one host makes that host doubted, and on two it is an incident.** Treating every such failure as an incident
  would have let one broken canary stop the train.
- **An incident ends with a fresh pass in any region that had failed.** Waiting for all of them would never end if one region's canaries had died.
  If another region is still down, its next failure begins a new incident, and still blames nobody.
- **Failures count again only after the incident.** While it lasts they stand, so that nothing is tried in vain. When it ends they are void,
  together with those of the minute before it was recognised.
- **Without canaries, one counted host is borrowed** to probe an incident. Probing with rollouts would have switched a whole wave each time.
- **Settings go ahead of commits,** and canaries try commits under the settings that will ship. Changes that fail together are tried again one by
  one, which is simpler than bisecting and as quick for the two or three that ever wait.
- **A comparison without data passes on canaries,** which may get no traffic at all. In a wave it still waits.

## What went wrong on the way

- **We guessed that one retry of a failed build could go,** now that suspects get trials. But a commit on top of a fault is no suspect, so a fix
  whose first build failed by accident was never built again. The test of every pattern of four commits found it.
- **A revert waited for any untried later commit,** in case that was the fix. On a busy branch there always is one. It now waits only for a commit that
  conflicts with it, or that is the only untried one. So a fix that conflicts with nothing, and is merged during the trial on a busy branch, can be
  followed by a needless revert.
- **A host that had failed lately was not believed for five minutes.** After an outage that was every host, and a bad build went straight through.
  Doubt now ends with the host's next pass.

## Size

The aim was to come out smaller, trials included. `control/state` and `control/rollout` had 9,451 lines without their tests, and had 10,264 after
the rewrite, so it was missed. The copies went, but trials, incidents, probes and the queue of changes are new, and take more than the copies did.
