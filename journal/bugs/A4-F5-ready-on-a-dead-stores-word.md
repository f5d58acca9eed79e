# A4, F5. A store that was gone still counted towards a ready build

## How it showed

A4: the east store took a build and was destroyed. Ten seconds later the west store got the build, which was then reported ready and rolled out.
F5: one of two stores was destroyed. Its builds stayed ready for good, and a new rollout of one succeeded.

## Cause

The leader kept the claims of a store that was not connected until somebody retired it.

## Fix

A store that had a build and is out of reach is now a third kind of answer, `absent_stores`. It does not count towards readiness, and it keeps a
published build from being taken for lost. A build becomes ready only by stores that are connected, and stays ready for 30 s after one has gone.
A new leader starts that time for every store, so one that it never hears from stops counting too, and goes on with an absence that the log has recorded. Builders rebuild only what no connected store has, as before.

## Cost

Nothing in a healthy fleet. With stores in only two regions, one that is away for over 30 s now holds up new rollouts of builds that it had,
changes of settings included, as it already did for new builds. Rollbacks do not wait. Each such absence costs two log entries for each build. One new field in `Build`. All by reasoning.

## Tests

`rollout.TestABuildDoesNotBecomeReadyOnTheWordOfAStoreThatIsGone` and `rollout.TestABuildStaysReadyThroughAShortAbsenceOfAStoreButNotALongOne`.

The history checker took a read of "not ready" after a start for proof that the start had come too soon. It now allows that read if the build was shown as
ready before the start, and a store had been out of reach for 20 s or more (`storeLongAway`).

## Attacked

Each new leader began the 30 s again, so leaders that changed often kept a build ready for good. An absence of over 4 s is now noted in an entry that carries the clock (`rollout.TestANewLeaderDoesNotCountAStoresAbsenceFromTheBeginning`).
`storeLongAway` was too wide: it excused any partition, 20 s, and one store of three regions. It now needs 30 s, reconnecting included, and fewer than two regions left.
By reading, a store that dies in silence is connected for 4 s more. That cannot be told from one that dies just after the build has become ready.
A third person read the narrowed `storeLongAway` and its cases, and ran nothing. It is narrower than before in length, regions and partitions, and still needs an earlier answer of "ready".
It is wider in one way, rightly: faults under 10 s apart count as one absence. It errs towards excusing in that a partition from any controller counts, and not only from the leader.
On real processes, the one store that had a build was killed and every controller restarted before the second store came. The build did not become ready, and `status` said why.
