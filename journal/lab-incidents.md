# Incidents in virtual time, and what they showed about the judge

## The problem

A model had said that trials would cut wrong reverts from 1,000 in 1,000 incidents to one. That was a model of the rule, and not of the
product. `fleetwave-lab incidents` draws the same load and the same incidents, and plays them on the product's own code. `explore` now mixes
outages, settings and untidy people with every other feature. Both know which commits are really bad.

## Figures

The old judge compares a failure with a pass in the past, and is the one at ce1120c. Its column is `incidents --count 100`, and the other two are
`incidents --count 1000`. The last of those took eleven hours of one core, and had 315,772 commits.

| | Old judge, 102 incidents | First trials, at 494a4c5 | **At bce452c** | The model | Wanted |
|---|---|---|---|---|---|
| Wrong reverts in 1,000 incidents | 863 | 2 | **0** | 1 | at most 6 |
| Sound commits named | 1,353 | 5 | 2 | | |
| Wrong bars by canaries or trials | 5,294 | 0 | 0 | 1 | |
| Wrong bars by rollouts | 1,059 | 34 | 49 | 51 | |
| Culprits missed | 3.1% | 8.5% | **7.0%** (322 of 4,619) | 4.4% | at most 6% |
| From an incident's end to the next success, p50 / p99 | 91 / 488 s | 139 / 343 s | 105 / 394 s | | |
| From a bad commit's merge to its revert | 69 / 214 s | 120 / 423 s | 111 / 339 s | 90 / 253 s | |
| From a sound commit's merge to its success | 240 / 716 s | 241 / 681 s | 225 / 562 s | 223 / 586 s | |

A success followed every incident, after 1,003 s at most. **The limit on missed culprits is not met.**

We guessed that figure wrongly twice. A first run of 100 incidents gave 3.1%, but misses come in clusters, because one culprit that is found late hides those behind it.
And to save time the first two columns played only one minute of each calm, and weighted it. That minute lay close to two incidents, so single runs gave anything from 6 to 22%.
The last column plays all of the calm, so its share of misses cannot be compared with theirs.

### Why culprits are missed

A culprit is missed if it has not been reverted within 300 s of its merge. It is still reverted later, after 639 s at most. Nearly every miss that we read had an outage
close by, and another bad commit within 300 s. No trial can be held during an outage, and two things cost time after it:

- **An incident ends up to 90 s after its outage.** It takes a probe that passes a whole bake, and the probes take turns between the stable
  release and the newest build, which may be bad itself.
- **The outage leaves a backlog of untried commits,** which is searched by halves, and a trial begins only once the parent has passed. Each step is a bake.

We tried two changes on the same 202 culprits, of which 31 were missed. Spreading the canaries evenly over the backlog missed 34, and keeping groups in reserve for
trials missed 33, so neither was kept. To try a suspect before its parent has passed is quicker, and caused the two wrong reverts below.

### The two wrong reverts

These were at 494a4c5. A trial now waits for the parent's pass. Neither came from an outage's failures. In seeds 75 and 170 a tree had two faults, and the lab's program shows only the older one, which turns
it unhealthy late in the bake. The commit that fixed that fault uncovered the other, a crash on start. It failed both rounds beside a parent that
had not passed, and had not failed yet.

## What `explore` found

In 1,700 seeds, with each finding fixed as it came:

| Seeds | What happened | The cause |
|---|---|---|
| 29, 148, 191 | An old version of a secret, or old settings, rolled out over newer ones, five successes later. | A change that a failed rollout had carried stayed in the queue. Only its successor's record hid it, and that was forgotten in time. |
| 10, 175 | Rejected settings came back. | Once every release had been withdrawn, the next counted as a first release, which has the newest of everything. |
| 255 | A sound service file was rejected along with a secret. | The secret's version counted as a part of the file. |
| 343 | A withdrawn release still had a success that did not say so. | The same release had succeeded twice in a row. |
| 230 | A commit was named because "its parent passed", and the parent was the culprit. | With one canary, an untried parent counted as one that had passed. |
| 53, 82, 126 | A borrowed host seemed to skip a stage. | The checker: it did not know the stable release under a canary run's id. |
| 128 | A file seemed lost. | The checker: the file still had a change that an operator had rolled back. |
| 997, 1272 | A build seemed to be off the branch, and a revert to lack its trial. | The checker: it did not follow builds that leave out a revert, or a revert that is built without a culprit. |

Seeds 1,700 to 2,099 then had no violation. No sound commit was reverted in the first 1,700, of 953 reverts, and no trial barred a sound build. These excuses were used:

| Excuse | In 1,700 seeds of `explore` | In 1,000 incidents |
|---|---|---|
| The build failed in a wave, from an outside cause, such as an outage, a kill or bad settings | 1,038 | 34 |
| It came after a build that was rejected | 192 | 0 |
| A relay was stolen during its rollout | 97 | 0 |
| It failed its whole trial by accident, and its parent did not | 15 | 3 |

## The failures that were known before

Their seeds replay only with the lab of 9f67a15.

- **A late ending, in about one seed of 10,000.** An ending is committed in the second or two in which the last store and the spare controller fail. It
  cannot be shown, since it may be lost, and nor can another, since it may not be. In 104748 and 125108660 it is a success, which is the limit that
  GUARANTEES.md gives. In 250109325 it is an operator's rollback. That was lost, with some of the fleet's time, and the next leader rolled back at the deadline by
  its wall clock. Such a rollback is shown only once the fleet's time agrees, and the leader was killed before then. P10 outranks P1, so this stays.
- **A late rollback, in seed 2000112031.** A first wave opens only when the stable release's extended permits have run out, and for those 5.2 s that
  release gets no permit at all. One host was ready to switch back, and needed one. It has [since been fixed](everything-mixed.md#the-two-failures-that-were-left).
- **A new host in the wrong stage** is fixed. The leader now places at once every host that the running rollout does not count.
- **Reverts after lost supervisors, and on top of a fault that shows after the bake,** came from comparing a failure with an earlier pass. A trial now runs the
  parent for longer than the suspect lasted. The script `killed-supervisors` covers the first. The two runs of `chaos` have not been repeated.
- **The checker's two gaps** are closed. It objects to a candidate's start when no leader could have permitted it, and only harm that is
  recent excuses a stop-first host's return to a withdrawn build.
