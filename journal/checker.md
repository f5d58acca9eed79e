# A checker that complains only with proof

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

**Porcupine is used for one thing.** Rollouts, endings, withdrawals and epochs only ever get added. For those,
linearizability is "a read that begins after a fact was shown has it", which needs no search. So the lab adds writers, who
apply a service with a new mark each time and read it back. That is a register. Writes of unknown fate never return, and
each would double the search. But marks are unique, so one that was read had happened by then, and one that nobody read can
be left out. Writers sit on the controllers' own machines, so that they reach one that is cut off.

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

TOTALS
