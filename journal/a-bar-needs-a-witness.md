# A bar needs a witness

## The problem

Where no stable build could be compared with a failing one, a second failure five minutes later barred it. So one outage that lasted barred a sound build, in
[X50](bugs/X50-an-outage-bars-a-first-build.md), [T11](bugs/T11-outage-in-the-last-wave.md) and three forms of [X71](bugs/X71-an-outage-fails-a-comparison.md). Each had an exception of its own, made so that a bad build would be barred in the end.

## The options

| Option | Result |
|---|---|
| A longer pause | Not built. An outage can outlast any. |
| Bar only beside a control | Not built. It would end T3, T11 and X71 whole. But a build that crashes under traffic, or under `stop-first`, or once every host has it, is an ordinary bad build, and would reach clients again and again. That is against P5, and far likelier than two outages in step with two rollouts. |
| Bars that run out | Not built. It is the same, with a longer pause, and P5 lets only an admin lift a bar. |
| **Bar only if the stable build has been seen to do well, beside the new one or between two of its failures** | Chosen. It takes three exceptions out, and stores nothing. The fourth had to stay for a later stage's first rollout (X50). |

Without that witness a build is rolled back as soon as before, its rollout ends as stalled, no commit is named, and the train tries again. So the harm of an outage ends by itself.
If the stable build has clients to lose, the pause grows to half of the time since the first stall, from five minutes up to 20. The bound is for P9. A new commit does not wait for it.

## Cost

A bad build without a witness is never barred: one that is a service's first, or whose bakes fill the deadline, or that fails a limit of which the stable build has no data. Its commit is not named,
`where --wait` goes on waiting, and settings that fail in the same way are not rejected. A sound commit ships up to 20 minutes after a long outage, where that was five.
A command that is new to the service is now run for the stable build too, before a rollback.

## What cannot be told apart

| Bugs | One history | The other | What is done | How the harm ends |
|---|---|---|---|---|
| T3, T11, X71 | An outage meets each of two rollouts, and the stable build does well in between. | The build fails under traffic, or once all hosts have it. | It is barred, and its commit is at most the *likely* culprit. | With the next commit, or `unbar` (M37). |
| X5 | Two hosts each lose their power twice. | The build takes them down. | The same. | The same. |
| S16 | A stranger aims at the new build's hosts. | The build fails some customers. | It does not ship. | A held commit is freed once it passes. |
| X72, X73 | The commit uncovers a fault, or alone uses what is down. | It is bad. | It is held, and tried again. | It is freed once it passes. A revert, where the file asks for one, does not end by itself. |
| T20, X31 | The fault began in one commit that cannot be run. | It began in the next. | The range is given, and nobody is named. | With the fix. |
| H18 | The build needs more threads than a crowded host has. | It leaks them. | It is rolled back, and not barred. | It is tried again. |
| T27 | The mirror was mended during a freeze. | It was not. | `status` says that the incident may be over. | At the thaw. |

In the first two rows the safe side is the clients': a wrong bar costs a delay, and a missing one sends a bad build out again.
