# Hearings: the rounds of a revert, side by side

## The problem

In `scenarios/days/base.yaml` a build takes five minutes, and five of 300 commits are bad. Each should be reverted within 30 minutes of its merge. None was within 75.
A trace showed three causes.

1. **A commit had one round at a time.** A revert waits for two rounds that have every commit merged until `revert_after`, for one with each later held commit, which may be a fix that fails alone,
   and for rounds with all of them and with all but each. A round takes 365 s on hosts and 600 s if the build fails. The first culprit was in its eighth after 66 minutes.
2. **A round waited for a control that had passed,** which costs another build and a run after the last commit that may be the fix.
3. **The three late commits were counted among those that the judge is shown,** which are the waiting ones and the last 50 that have shipped. On a busy branch they therefore moved on with each rollout.

## The design

Once the revert is due, all rounds that it waits for begin together (`internal/control/judge/hearing.go`). They are ordinary rounds, each with a control of its own, built anew.
The rules in `verdict.go` read their results as they read any others, and single rounds settle whatever a hearing leaves open. So a hearing is a schedule, and not a new kind of evidence.

What was found to be redundant:

- **The control's earlier pass.** It must pass in the round itself. If a probe finds a fault in it first, the round is withdrawn and begun again.
- **Rounds with earlier held commits.** A later culprit is reverted only after an earlier one, so it is heard as if that had happened. If the earlier one is freed, those rounds no longer count.
  So no culprit's rounds wait for another's, though its revert still does, since no tree can show that it does not need the earlier one.
- **A round whose tree has been tried.** A commit that became a suspect only after a round began was in that round. With one later held commit, the round with all is the round with that one.
- **The second round that only names a commit,** if the hearing is due before it would end.

What differs from single rounds, to be honest about it:

- The commit's two rounds overlap on the builders. They begin some 30 s apart on two builders, and on canaries the second starts that long after the first has ended. That is the pause that quick builds have always had.
- On a branch that outruns the rounds, a held commit that was merged after the three late ones is not waited for, as no other such commit is. A whole round used to have it, by the way.
- A branch counts as too busy to reach its tip if it had five pushes in each quarter of the time since the culprit's merge. The old test asks for a push in each of four tries, which is up to 80 minutes of history.

## Options

| Design | `base`: slowest revert, s | Cost |
|---|--:|---|
| One round at a time | none in 4,300 | 1.42 builds for each commit |
| [Ask for less](quick-reverts.patch) | 1,999 | Would revert a commit whose fix fails alone. Refused. |
| All rounds at once, each on whichever builder asks (seeds 200 to 205) | 1,786 to 2,103 | A round beside another job took 580 s, not 300 |
| A round that will fail to build begins at once, and one for hosts after three quarters of a build | 1,678 to 1,975 | |
| **The builder's young job gives way** | **1,624 to 1,737** | 1.42 to 1.47 builds |
| The same, with the final share of the builders, and runs on settled canaries (seeds 200, 206, 209 and 210) | 1,637 to 1,814 | 1.35 to 1.39 builds |
| One control for all rounds of a hearing | not built | It would save 40% of a hearing's builds. A side that fails would no longer be built twice, so one flaky build could hide a fix. |

## A budget

With hearings, rough days took 1.71 to 2.28 builds for each commit, where the limit is 1.7. The traces of the seed 301 showed where. Rounds count as two builds, so the repeats that a builder makes itself are missing.

| Builds begun | Probes | Trees | First rounds | Later rounds, while commits came | Later rounds, after the last merge |
|---|--:|--:|--:|--:|--:|
| `rough` | 602 | 186 | 86 | 80 | 68 |
| `rough-services` | 522 | 338 | 95 | 94 | 134 |

So the guess that hearings alone were the cause was too narrow. Single rounds of held commits took about as much, mostly on builders that had nothing else to do. In `rough` one hearing was begun again and again, took 20 rounds, and
had its culprit reverted shortly before its author's fix.

The budget (`internal/control/buildqueue/budget.go`) is therefore for all rounds that no train waits for. Each commit adds 1.5 builds, each slow build takes one, and the balance fades.
It may be overdrawn by half of what the builders run at once, so a quiet branch still gets its hearing. It is kept in the leader's memory, and a new leader begins at zero.

| Once it is spent | Balance fades in | `rough`, seed 302 | `rough-services`, seed 301 |
|---|--:|---|---|
| No budget | | 1,103 s, at 1.73 builds or more | 1,148 s, 2.00 builds |
| One such round at a time in the fleet | 12 builds | 1,117 s, 1.62 builds | About 1.7 builds. Stopped after 9,400 simulated seconds, 3,000 later than it had ended without a budget |
| The same | 4 builds | 1,117 s, 1.72 builds | Stopped at the last merge, for lack of time |
| **One at a time for each service** | **12 builds** | As the second row, since it has one service | See [the table of days](rough-days.md#with-a-budget) |

`base` is untouched: 937 s, 1.37 builds, and all five reverted within 1,676 s.

The second row meets the limit, and was refused. A held commit that its author has fixed needs such a round to be freed, and those waited for hours behind other services' culprits, with nearly all builders idle.

**The budget saves a build only if the author's fix comes first.** Otherwise it puts the same rounds off, and a run that ends 45 minutes after its last merge does not count them. So part of the lower figure is work that is still to do.

## Wrong guesses

- *That a hearing is affordable on any day.* With 3% of bad commits, a culprit has about five later held ones, which makes 13 rounds. The first version took `rough` from 1.68 to 1.97 builds for each commit
  and reverted nothing, since the authors' fixes came first, and each commit that they freed made the later hearings worthless. So there is none with more than three later commits on trial, nor behind a held commit that has none.
- *That hearings may go before probes, within a quarter of the builders.* With eight services that took the slowest 1% from 1,587 to 2,125 s. They now go first within an eighth, and otherwise get only builders that nothing else wants. With no part of their own they were 240 s late in `base`.
- *That a round which is begun counts.* One that lacked a freed commit did not, so the judge asked for it again at once, without end. A simulation grew to 5 GB. The judge now applies the same test before it asks.
- *That a branch which was busy during the wait has outrun the hearing.* A hearing that came 50 minutes late, on a branch that had long been quiet, would have passed over a fix that was waiting.
- *That both sides of a round start together.* A round that followed another at once found one host still starting the stable release, so its side began 23 s late. The lab's checker rightly refused the revert that rested on it.
  A canary returns to the stable release before it starts another, unless its last run has passed. At first only a hearing's runs waited, for the usual time of a start.
  Now every round opens only when its hosts report that they are back, or cannot be, or the stable release's start timeout has passed. A round takes the group that has been free for longest, so it seldom waits.

## What is left

- A culprit with dependants needs one more round without them, after its hearing.
- One for which a builder later names a possible fix needs two more.
- The margin is thin. A bad commit that is merged just before the revert is due has the rounds begun again, and the slowest revert on the seeds 200 to 211 took 1,814 s.
- On a rough day most culprits have no hearing, and wait for their authors, as before.
- A commit that has been fixed first has its rounds with other held commits, which fail. Only then does it get the round that frees it. Once the budget is spent, that can take over an hour.
  Giving it its own round first would probably save both builds and time. That was not tried.
