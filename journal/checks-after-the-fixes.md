# First runs of the checks that CI leaves out

A model that wrote none of the fixes ran these on 857423b8, unless another commit is named, on eight busy cores. No run was repeated to get a pass.

| What | Seeds | Result |
|---|---|---|
| The 326 scripts that showed the bugs of 0.3.0 | | 309 no longer show theirs, and 10 do, all of which are listed as open. Five meet a right refusal, OR35 had to be staged anew, and K44 was starved, and passed with less load. |
| `chaos`, `mixed` and `cold-mixed` of check/fleet | 40101 | They pass, with 625 faults. |
| The three random days of check/trains | 40102 | They pass. |
| `chaos --mixed --chores all --minutes 3` | 40103 | **It failed:** GE21. |
| `explore` | 300 from 4020000 | No violation. |
| `explore --days`, the last 300 on a later commit | 500 from 4010000, 300 from 4030000 | **GE20, GE22 and GE23,** and one false alarm. |
| `bad-day`, whole | 40104 | It passes. |
| `chaos --day`, on later commits | 12 days, 68 minutes | They pass. |
| 25 of the 36 planted bugs | | **Three were missed.** The checker got a rule for `leave-the-pieces-unsynced`, and `trim-the-canary-bake` had changed nothing. `overtake-a-suspect` is still missed. |

Another model checked [a record of clients' requests](../knownbugs/finds/core-5/FINDS.md) against 65 of the promises, many only in part. Its 15 seeds had about 1,100 faults and 125,000 requests, and broke one promise, which is CO153.

## Fixes that were undone

| Bug | Why |
|---|---|
| SE1 and OR61 | Hosts that kept their new secret through a rollback slowed it by a minute, and let a wrong secret succeed. |
| M44 | Controllers that had rebooted had no leader until a store was up. |
| CN174 | A rollout took the next build's comparison, so that a bad build succeeded. |

Three testers who read the latest fixes found 22 bugs in half an hour, most of them caused by those fixes. The mends for these have had less of that scrutiny, so expect more.

## On 063384c9

Two more models, which wrote no fix, ran these beside a run of CI.

| What | Result |
|---|---|
| check/fleet and check/trains, whole, with the seeds 50701 and 50702 | 79 of 80, and 80 of 81. The failures are F4 and T20. |
| Six scenarios that upgrade 0.3.0, `chaos --mixed`, and two days on real processes | They pass. |
| The old scripts | **OR3 was back,** so [its cause was undone](bugs/CN102-slow-ship.md). 308 are gone, 9 show and are open, six cannot be staged as before, and two did not finish. |
| `explore`, 250 seeds | No violation. |
| `explore --days`, 300 seeds | One resembles GE20. **Seed 507060250 broke `where-miscounts`,** for an unknown reason. |
| Twelve planted bugs | Seven were caught, and two did not finish. `overtake-a-suspect` has too few seeds. **`keep-the-sides` and `an-answer-is-contact` were missed,** for unknown reasons. |
| The record of clients' requests, 8 seeds | Two alarms, each a 502 at the moment when a dying build exited, were judged false. |
| The last mends | CO190, CO191 and CO192, which are forms of open bugs. |

A lead, seen only in a simulation: `ship --build` may accept an unfinished build that leaves commits out.
