# Verdicts from the traffic

## The problem

A build can pass its health check and fail 2% of its requests, perhaps in one region. The test must find that within seconds, raise a
false alarm in at most 1% of rollouts, and be readable at any moment. Requests are not independent: hosts differ in speed and in load,
and have bad spells of their own.

## The design

Tests on pooled requests, such as Netflix's, were not tried. With a host that has ten times the traffic or a third of the speed, they
would measure which hosts a wave drew. A rank test on hosts has the opposite fault: four hosts against four can never reach 1%.

So the test has two levels. A host's score is a sequential likelihood ratio against its own past, which removes its speed. The leader
weighs the scores by a Bayes factor in which any host may be worse by chance, and that bounds the weight of each. Relays need only count
the hosts at each score, which fits in a heartbeat. They also keep the scores, because they see every candidate's start, and hosts
in the control do not. A new leader therefore loses nothing, and a host that changes relay starts again.

The limits on a score mean that the factor's guarantee is not exact. The rate of false alarms is measured, not proved.

## The model

`TestTheVerdictsOnAModelOfUnevenTraffic` runs the real scores and verdicts on 72 modelled hosts. Each has a bad spell about every three
minutes, and the whole fleet stalls for half a second about twice a minute. Add `-rollouts 500 -v` for these figures.

| Version | False alarms | Slow tail in one region, caught |
|---|---|---|
| Scores up to 7, all of them evidence | 10 of 300 | 294 of 300 |
| A score up to 2 is no evidence | 4 of 300 | 293 of 300 |
| A score up to 3, one report's worth, is no evidence | 3 of 300 | 294 of 300 |
| The same, and a verdict without a control must last three times as long | 1 of 500 | 489 of 500 |

The last version caught 500 of 500 builds with errors and 495 with a slow tail before the last wave, and 499 with errors in one region.
It raised no alarm in 500 incidents that hit both arms. The constants were chosen on this model with these seeds, so its figures flatter
them. They were not changed after the first run on real processes, whose figures are in [the measurements](measurements-at-0.2.0.md#verdicts-from-the-traffic).

The first guess was that hosts' own spells would cause the false alarms. All ten came from stalls of the whole fleet, and eight in the
last wave, where there is no control. Many hosts with a little evidence each added up to certainty, though it was all one event.

A wave's hosts switch together and so report together, while the control's reports are spread out. An incident can therefore show in one
arm first, which is why a bad verdict must outlast the gap between reports.

## Stolen relays

A relay could bar any build already. But a failed canary run can have a commit reverted, which takes the hosts' own proofs. So a canary run
fails by its traffic only when two hosts attest that they do worse than before. A wave's verdict collects no such proofs, and reverts nothing.

## Two canaries

A build that answered 500 to everything passed two canaries as undecided: two hosts cannot reach the Bayes factor against four, and a canary
with no past had no score. Lowering the factor would have raised the false alarms of every wave. So a plainer test stands beside it, which
sets the share of failed requests against the control's and needs no past. With two canaries and four other hosts it stopped 20 of 20 builds
that fail 30% of requests.

A stranger could also have a sound commit reverted, by sending malformed requests: the front counted its own 502s. It now answers 400, and
counts a failure only if the client cannot have caused it.

## Comparisons in a trial

At first both sides of a trial were compared with the counted hosts. Canaries that differ from those, whatever they run, then made an incident
that never ended. Comparing each side with the other would fail the parent of a build that is quick because it fails. So the suspect is compared
with its parent, and the parent with itself, which leaves it only the absolute limits. A bad comparison counts only against hosts that prove
that they serve the release, because a relay could otherwise have another release's figures held against it.
