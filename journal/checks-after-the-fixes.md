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

Another model checked [a record of clients' requests](finds/core-5.md) against 65 of the promises, many only in part. Its 15 seeds had about 1,100 faults and 125,000 requests, and broke one promise, which is CO153.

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
| `explore --days`, 300 seeds | One resembles GE20. Seed 507060250 broke `where-miscounts`, which [turned out to be GE20](bugs/GE20-where-misses-commits-under-a-lost-tip.md). |
| Twelve planted bugs | Seven were caught, and two did not finish. `overtake-a-suspect` has too few seeds. **`keep-the-sides` and `an-answer-is-contact` were missed,** for unknown reasons. |
| The record of clients' requests, 8 seeds | Two alarms, each a 502 at the moment when a dying build exited, were judged false. |
| The last mends | CO190, CO191 and CO192, which are forms of open bugs. |

A lead from a simulation, that `ship --build` accepts an unfinished build that leaves commits out, was true. It is TR150.

## On 2411f951, and the fixes after it

CI refused that commit for two tests that fail now and then, FL11 and FL12. A third, FL10, had failed once before, and a search for more found FL13.

| Who (all are models) | Result |
|---|---|
| A tester of [the core](finds/core-6.md) | Four bugs. Its record of 25 runs, with about 1,500 faults and 200,000 requests, broke no promise. Those loads name each rollback's rollout, so they cannot show CO200. |
| A tester of [the connectors](finds/connectors-6.md) | Seven bugs, three of them caused by earlier fixes. |
| A tester of [the operator's tools](finds/operations-5.md) | Eleven bugs, nine of them after a restore. |
| A tester of [the fixes for those](finds/late-fixes.md) | Three bugs. One was caused by a draft, and mended. |

No fix was tried for CO200, CO203, CO222, CN201, CN203, CN204, OP93, OP94, OP96 to OP100 or TR151. The worst are CO200 and CO203: a repeat whose first try never reached the log looks like a new order.
An order would have to say what its giver saw, and under a printed `--key` too. Testers keep finding bugs at about the same rate, so expect more, above all where `keep` takes a rollout over.

The 326 old scripts ran again on d80e5819. Ten show a bug that is open, six cannot be staged, as before, and the rest no longer show theirs.
The scripts of CO190, CN200, CN206, OP91 and OP95 now pass, though other forms of those bugs remain.
OP98's script showed its bug in every run of its tester's, and in none of four on an idle machine, one of them on 2411f951. Hosts got the old build there. The difference is unexplained, so it stays open.
