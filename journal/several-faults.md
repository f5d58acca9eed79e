# Sound commits among bad ones

When a rollout of several commits fails, the train searches the waiting commits for sound ones. A *gap* is a run of
untried commits between two that have failed. The *culprit* is the commit that introduced a fault.

**The problem.** The train assumed one fault at a time. It bisected the commits before the first barred one and tried the
newest after the last, so a fix and a sound commit that were merged together with a second fault never shipped. It also
believed every failed build, and left when dead hosts had already made a success impossible. All three were seen on real
processes; the scripts `two-faults`, `rebuild` and `silent-host` repeat them.

## Which commits to try

Any commit may break the program and any may mend it. "Still broken" and "fixed, then broken again" look the same from both
ends, so no search that skips a commit can promise the newest sound one. The rule in `rollout/search.go` is that every
waiting commit is tried, until it has failed itself or a later one has shipped. A build that only runs out of time counts
as a failure for the order of tries, and gets further turns when nothing is untried. Only the order was left to choose:

| Order among the gaps between failed commits | |
|---|---|
| Newest commit first | Finds the newest sound commit directly, but while bad commits keep coming it never gets back to an old gap. |
| Widest gap first | The same: a sound commit in a gap of two waits behind every new gap of three. |
| Oldest gap first | Starves nothing, but tries every commit on top of an old fault before it looks at a long sound run. |
| **The gap whose commits have waited longest in all** | Kept. Wide gaps go early, and old ones grow in weight. |

These were compared by argument, and only the last was built. The first gap still goes before all others, because halving it
names the culprit, and the search still takes turns with the newest commit, as [trains](trains.md) chose.

I expected the extra tries to delay the fix, and had in mind a delay before which no gap would be searched. The simulator
said that it is not needed (`scripts/trains.sh faults` and `long`; seconds, the median of five seeds, the worst in brackets):

| Variant | p99 before | p99 after | Rolled back, before and after |
|---|--:|--:|--:|
| bad-commits.yaml | 61.3 (61.4) | 61.3 (61.4) | 4, 6 |
| Bakes of 5 s, fixed after 6 | 56.6 (65.4) | 56.6 (65.4) | 5, 5 |
| fixed after 20 | 59.8 (65.1) | 59.8 (71.2) | 12, 13 |
| Bakes of 40 s, fixed after 10 | 317 (323) | 317 (323) | 2, 2 |
| fixed after 50 | 350 (492) | 342 (492) | 24, 34 |

The price is in the last column: while a fault goes unfixed, each commit on top of it gets one first wave. Without a failure
there is no gap, and the choice is the one that it always was. The rule needs only to know which commits have failed, so
evidence from elsewhere than a rollout can be fed to it.

One limit is deliberate. Health checks may not see a fault that an operator rolled back, so a search would bring it
back. The thaw is taken as the operator's assurance that the fix is in, and the search goes back no further than the
head at the thaw.

## When a failed build is blamed

After two failures, which the log counts so that a new leader does not start again. Attempts are numbered, because a builder
repeats a report that got no answer, and because one that is still running the old command must not count against the new.

The second attempt goes to another builder even if that one is busy. A builder that lacks its compiler fails everything
at once and is always the first to ask for more, so if the wait for another builder were short it would confirm its own
failures. With one builder the second attempt gets a clean checkout, which is as far elsewhere as it can go. The price
is that every commit on top of a broken build is built twice. A second attempt therefore ranks below a new head, which
can call it off.

## When the train stays

It counts only silence. A host that is heard but unhealthy may be waiting for the very fix that the train carries.
