# A checker that complains only with proof

The *checker* (`fleetwave-lab check`) reads the history of a lab run, which records what could be seen from outside the
product, and says whether a promise was broken.

**Problem.** The promises are about instants that nobody outside can see: when a rollback was committed, when a program
was `exec`ed, whether a majority was "up". A checker that guesses cries wolf on a busy computer, and then its limits get
loosened until it is silent.

**What was chosen.** Each such instant is two bounds. A rollout ended after the start of the last linearizable read that
showed it running, and before the first answer that showed its ending. A program started between the kernel's time for its
fork and its own first log line. A fault may have acted from when the lab began to apply it, and surely did once it was in
place. A rule takes whichever bound favours the product. Promises of speed are held only over a stretch in which nothing
could excuse a delay, which is why `chaos` has calms.

The checker was written from the promises, the `.proto` files and the documents, before its author read the product. A
test keeps it from importing any. It leans on the product's word in two places: the stamps that say how long before its
commit an ending was decided, and the goal's list of the hosts in a wave.

**Linearizability is checked for one thing.** Rollouts, endings, withdrawals and epochs only ever get added. For those,
linearizability is "a read that begins after a fact was shown has it", which needs no search. So the lab adds writers, who
apply a service with a new mark each time and read it back. That is a register. Writes of unknown fate never return, and
each would double the search. But marks are unique, so one that was read had happened by then, and one that nobody read can
be left out. Writers sit on the controllers' own machines, so that they reach one that is cut off.
Porcupine searched for an order at first. With the 24 writers of `orders-in-flight` on four cores it once gave up after a minute, which failed a sound run.
Unique marks need no search at all (`check/register.go`), and a test compares the two on 20,000 small histories.

**A clean run says little until the checker has failed.** The first chaos runs passed, which could as well have meant a blind
checker. So there are stories told by hand, each broken one beside the nearest sound one, and bugs planted in the product.

- The stories found a hole at once: isolation counted as a reason why a sound program might fail, which let a healthy
  cut-off host go back to an old build.
- Twelve of the thirteen planted bugs were caught at the first try. `refuse-in-doubt` was not, on `leader-deaf`: with six
  writers only 29 orders were refused wrongly or might have been, and none was then read. `orders-in-flight` was written for
  it, with ten times the calls. It is still a matter of timing, and so is `skip-the-permit`.
- `skip-the-permit-wait` is given to `explore`. Its window is a few milliseconds on a small, healthy fleet, which is less
  than the lab takes to hear of a commit. It was not tried on real processes.

## What it has found

`fleetwave-lab chaos --seed S --minutes N`, on 12 to 15 hosts, several runs at once on 32 cores that were 68 to 88% busy.
The product was changing meanwhile, so each row is of a later version than the one above.

| Seeds | Minutes each | Rollouts | Faults | Violations |
|---|--:|--:|--:|---|
| 1, 2 | 2 | 108 | 98 | none |
| 3 to 6 | 3 | 238 | 261 | none |
| 7 to 9 | 8 | 506 | 539 | none |
| 10 to 12 (10 and 12 with `--controllers 5`) | 6 | 341 | 377 | two kinds, in seed 12 |
| 12 to 15 (12 and 15 with `--controllers 5`), after both fixes | 6 | 454 | 512 | none |

One was the product's: a single failed request, in 1.7 million ([bugs-found.md](bugs-found.md)). A seed does not replay, and the
kill had to fall inside a request, so the last row says little about that fix. What does is
`supervisor.TestAProgramThatGoesOnAcceptingIsKilledBetweenClients`, which fails without it.

The other was the checker's. A build had been shipped twice and withdrawn once, and the checker took the first success to be
still the goal. P1 says that undoing a success withdraws the build. The same mistake would have let a host start that build
again, so the corrected rule is the stricter for P5. It still reports the failed request in that history, and nothing in the others.

## A review of the tests that changed with the judge

Trials, incidents and chains changed many tests at once, and their authors had a reason to want them green. So somebody who wrote none of
the changes read every change to an existing test, script, transcript, planted bug and rule since 9f67a15, and held it against the promises.
Most follow from what was changed on purpose: a run may fail on one host because a trial has one on each side, and one builder may convict
because the control is built beside the suspect. These did not.

| What was weaker | What was done | How it was seen to fail |
|---|---|---|
| Two regression tests went with their seeds, when the seeds of `explore` changed their meaning: the soak that ended early, and the dry run that missed a wait for permits. | Each is now a unit test with no seed. | Each fails with its fix taken out. |
| `explore` no longer asked for two hosts, and took any three failures and two starts of the parent for a trial. | It asks for two rounds, one after the other, and the second on other hosts. | The old rule misses the planted bug `keep-the-sides`, which the new one finds in 4 of 20 seeds. The old one had also excused a sound commit that was named without any trial. |
| `check` took two rounds on the same host for a trial. | The hosts must differ. | Two new stories passed unnoticed before. |
| After a restore, a fault of a store excused a host that stayed down although it was running the very build of its goal. | It excuses only a host that had moved to another build. | A new story passed unnoticed before. |
| Any run without a commit could pass after 5 s. | Its build must be one that has succeeded. | Not tried. |
| `ship-a-trial-build` no longer applied to the code. | Brought up to date. | It is caught again. |
| `explore` let a stop-first host stop a healthy program to restart it, if that had ever failed a check. | Left as it is. The earlier rule, with 5.1 s for an order that is under way, fails in 4 of 200 seeds. | A program that had recovered 36 s before was stopped. |

**The flag for extended permits** was unsafe in one case. A leader answers an ask some time after its majority was confirmed, and read the
flag from the replicated state then. If it had been deposed in between, that could be its successor's flag, and a successor that found the flag
clear outwaits no extended permit. A term now goes only by the flag as it found it or has itself changed it. Lost entries, old disks, restores and overrulings are
safe, because each begins an era whose first leader assumes the flag and sets it. `model/permit.pml` now has the flag, and refutes four ways to misuse it, this one
included. With two asks the flag makes 10.5 million states of 1.2 million, which hold, but take a minute. So the tests search it with one ask.
