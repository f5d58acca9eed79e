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
- **A control must outlast the suspect,** by two health checks and at least 2 s, and must have been running before that failure. That turned out not to be
  enough: see [below](#what-two-outsiders-found).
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

## What two outsiders found

One ran 100 cases with programs of their own against real fleets, and one read the code. Neither used our lab, whose outages are all alike: every
build fails at once, and everything is well afterwards. Theirs were permanent, or met late, or cured by a commit. All of these are mended, each with a test,
unless it says otherwise.

| What happened | Our wrong guess |
|---|---|
| A sound commit was reverted in a steady outage, because it noticed the outage at once and its parent only after 3 s. | That a control need only outlast the suspect by 2 s. It now serves a whole bake, unless it was doing so while the suspect failed, which on a busy branch it was. |
| A sound commit was reverted after `source.build` had changed, and another for a fault in a commit outside `source.paths`. | That a suspect and its parent differ by one commit. |
| Each rollout of settings during an incident stopped another wave of a stop-first service, until all of it was down. | That hosts on which the stable build fails are the worst place for a wave. In an incident they are the best. |
| Six kinds of incident never ended: the cure lay under a bad commit (with canaries and without), in a later stage or beside a wrong setting, the region had been retired, or an old commit's trial began it again. | That an outage ends by itself, and that the newest commit is the one worth trying. |
| A build was barred because the stable one met the outage only a second after it was ready. | That getting ready shows a host to be well. An incident now follows, and the name is taken back. **The bar stays.** |
| After a health outage, stop-first hosts stayed on the previous build for good. `chaos` found this one. | That a host gives up on the stable build only if that is at fault. |

We had also let a commit that crashes on start be tried before its parent had passed, to save a bake. That made two wrong reverts in 1,000 incidents, and
walked a backlog from its end. It is gone: only building ahead begins early now.

To end incidents sooner we first let the other groups resume as soon as a probe was healthy. That gained little, since the incident's failures still stood and
hid the search. A probe of the stable release now lasts 5 s if programs had been failing at their start.

## Size

The aim was to come out smaller, trials included. `control/state` and `control/rollout` had 9,451 lines without their tests, and had 10,264 after
the rewrite, so it was missed. The copies went, but trials, incidents, probes and the queue of changes are new, and take more than the copies did.
Builds from CI, the shared base and the fixes above then took it to about 11,200, and those in [rare-states.md](rare-states.md) to 11,437.
