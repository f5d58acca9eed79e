# Going back without going wrong

Several ways of going back ran the wrong program, each with default settings. They were found on real processes at 6f79f99f. The options below were weighed by
reasoning unless a test is named. Nothing here was timed.

## A restore

**The problem.** Back up, roll a bad build back, ship the fix, restore. Two seconds later every host had left the fix for the barred build, with no waves.

**The rule.** When an operator has vouched for the log, each service gets a `Loss`. The leader then sends no goal and answers no request for a permit, which to a host
is the same as having no leader: it serves on, and restarts its own last good build. `keep` ends that. The hard part was learning what hosts run.

| Source | Why or why not |
|---|---|
| The release ids in hosts' reports, matched against known builds and settings | An id is a digest. It matches nothing once a setting or a secret has changed since the backup. |
| The relays' goals | They have everything, signed. But a relay stores nothing, and one that restarts does not even pass on reports about a service without a goal. The first design had only these. |
| **The relays' and 16 hosts' goals, and the highest epoch** | Hosts keep the signed goal on disk, and a thief can only offer an older one. Relays cover agents that lack the call. |

The goal also lists the last 16 withdrawn builds, so those bars come back. Bars of builds that never succeeded do not, and those are judged again.

**An overrule** can lose goals just as well, so it follows the same rule. But most overrules lose nothing, and a rollout should go on through one. So the leader gives the order
itself if the log is no backup, every relay has connected, and none has a newer goal. A timer in place of "every relay" was rejected: the one that is away may be the one that knows.

**A service that the backup lacks** was stopped by the first `apply`, since its new goal had no release. The stores' forgotten builds name their service, so that `apply` now
waits for `keep` too. A service that the backup has as deleted keeps its old epoch, which hosts of a later incarnation ignore.

**Labels** are part of the directory and not of a goal, so at first they still went back, and moved a host between services. Believing any certificate would let a thief get back a label, and with it
secrets. Its time of issue would have needed clocks, and a list of the hosts that have been relabelled since. So a certificate now has the version of the record that gave it its labels. Only a lost order leaves that above the record's own.

**What is left.** A host that version 0.2.0 relabelled after the backup has no such version, and goes back. A secret that
was set after the backup exists only on the hosts, and `keep` names it.

## Builds by age

**The problem.** Five good releases are six minutes at a thousand switches a day. Twelve successes carried one late fault, and the sound build was gone.

One build for each age cannot be had from a stream: the one that will be an hour old must be kept while it is younger. So each of four periods keeps the releases that were stable at its last
two boundaries. That is eight builds at most and not four, each between once and twice its age. `TestABusyServiceKeepsABuildOfEachAge` checks that at every step of 50 hours.

Putting them among the good releases would have been less code. But after four rollbacks the goal's fallback would be a day old, hosts go there by themselves, and data is never rolled back.
So they are a list of their own, which only `rollback --to` reads.

## Secrets in a rollback

**The problem.** Ship, rotate a password, roll back: hosts got the old password and kept the bad code.

A stage now goes back to the older build and settings with the secrets that it has. The question was what sequence that release gets.
With a new one, gates would have worked unchanged. But hosts take every remembered release with a lower sequence for a good one, including settings that have just been withdrawn.
So it takes the older release's place. A later stage that lacks the secret gets it by a repeat of that release, through the gates.

While a rollout of only a secret is running, "undo that" and "undo the code" look the same, so the order is refused with both commands. Rotations no longer count against the five good releases.

## A hotfix

`thaw` refuses if the stable build is no commit's. Remembering ships made with `--despite-freeze` would have missed those who ship first and freeze afterwards. Whether a merged commit has the same
fix cannot be known, so the operator says. The head at the thaw then becomes a floor, or a commit from before the merge could replace the hotfix first.

## How far a comparison looks back

A command or a recording rule does not show how long a bad build stays in its result (X74). Asking the stable build again until its figure recovers would end the pause sooner, but a
lasting outage looks the same as a lasting mark. So the unknown is taken to be 15 minutes, and `looks_back` states another. The cost is a pause of 15 minutes in place of 5, after two bad rollouts in a row.
A hidden range of over 15 minutes must still be stated. For X185 the service's record now has the time at which an ending gave way, outside the ending, which must stay repeatable.

## Bounds that lost records in silence

- **Webhooks.** A receiver's first notice may be on its way, so counting into it would count twice or never finish. The gap therefore comes second, and is fixed once it is first.
- **The audit record.** Equal shares alone would leave each of 2,000 engineers five records, and keep those of people who left years ago. So records of over 90 days go first. The first version
  trimmed by one record when all names had only one, and sorted 30,000 names for each. Enrolling 120,000 hosts then did not finish in ten minutes. It now always frees a hundredth.
- **The state's size** (C11). `apply` reserves what a service's settings can take once its history is cut to the least: about 190 copies. Measuring the state at that moment would not do, since it grows afterwards.

## Somebody else tries to break it

Random orders went through a leader's writer and a replica, with and without stages: ships, verdicts, rotations, all three kinds of rollback, backups, restores and all three kinds of `keep`.
After each, the goal's builds and secrets must be kept, and the last stage's password may not get older unless an order says so. `-histories N` plays more.

| Found | Now |
|---|---|
| The backup has a rollout running, whose build is later rolled back. `keep --recorded` barred the build and left the rollout running, so the log's guard refused the order, each time. | That rollout ends first. |
| `rollback --secret` took the version that the *latest* rollout had replaced. If that was a later stage's, every stage went back by several versions, to a password long revoked. It also skipped a version that a restore had lost. | It takes what the first stage had before this very version, and refuses if that is not kept. |
| A password waits in the backup, a newer one ships, and code is rolled back. That release has an old revision, so after `keep` the older password still waited, and went out with the next build. | A waiting version goes if the hosts have one as new. |
| The same, with a backup that was taken between a restore and its `keep`. | All that a backup has counts as old. |

The last three showed in 5 of 800 histories.

`explore` had given 16 violations in 200 seeds with the two new orders, and a checker that did not know `--secret`. It now has the feature `going-back`. Its checker requires that no release of the goal keeps a version that was rolled back,
counts that version as undone, and lets the earlier one reach a later stage without its gates. The feature is not drawn, since another draw would change every recorded seed.
After the fixes above, `explore --seeds 200 --with going-back,settings` had 144 rollbacks of a secret and one violation. That one is about blame: in seed 106 a fix is reverted by hand, and a sound commit is then named for the fault that came back.
120 more seeds from 72000, with `going-back,stages`, had none. The 16 were not replayed, since their patch was not at hand.

On a small real fleet, two rotations, `rollback --secret`, its repeat, `secret delete`, `thaw` and a `--to` that names nothing gave the right answers. Retention by age and the thaw after a hotfix were only read, and nothing was found.

Read, and neither tried nor mended: `keep --recorded` and `keep --build` leave `LastSequence` below that of the lost release which hosts run. `rollback --stop-first` goes by that sequence, so it may not reach such a program.
