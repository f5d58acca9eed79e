# The fleet's clock, and the one decision that needs no witness

Deadlines and bakes are measured on the *fleet's clock*, which the controllers keep in the log. A *tick* is an empty log
entry that only advances that clock. [boot-guard](boot-guard.md) explains witnesses and bare majorities.

**Problem.** P1 gives a rollout 45 minutes "from being accepted", across failovers and with wall clocks that are hours
wrong.

**Options.**

1. A wall-clock deadline in the log. A new leader whose clock is an hour behind lets the rollout run for 105 minutes.
2. Restart the timer at each election. A failover every 20 s means that it never ends.
3. A clock in the log, advanced only by the leader's ticks. It loses the time between the last tick and the election,
   and the election itself, every time.
4. The same, but every controller keeps an estimate: the time in the newest entry that it applied, plus its own boot
   clock since then. A failover loses only the time that one entry took to arrive. Chosen (`state.Clock`).

**A wrong guess.** The estimate first only ever rose: the greater of its own reading and the entry's. `explore` showed
bakes cut short (seeds 242 and 556 of its first 600). A restarted controller, a little behind, had led for a while; the
next leader had kept the older, truer time, and so the clock leapt forward at the election. Now a follower takes each
entry's time as it is, even if that is a step back.

A controller that restarts knows the time only as of the last entry. So the leader adds an empty entry when the log has
been quiet for a quarter of the rollout's slack (15 s for a deadline of 45 minutes), or for a minute when nothing runs.
The slack is a tenth of the deadline, at least 5 s and at most a minute: a rollout is given up that much early, so that
the permits can run out and an election can intervene, and the ending is still in time.

**The hole in the design.** The design lets a bare majority with no store show the deadline's rollback, because "any
later leader would repeat it". That is not so as it stands. The ticks that led up to the deadline are as unwitnessed as
the rollback. If one of the three comes back with an old disk and the other two are dead, the new leader has neither,
thinks that there is time left, and could end the same rollout as a success.

So the boot guard says when an election may have lost such entries (`LostEntries`), and that term's first
command looks again at every running rollout. Rolling them all back would be simplest and is safe, but a sound
controller that restarts beside a bare majority would then cost a rollout. Instead a rollout goes on only if the wall
clock agrees with the fleet's clock, and also says that there is time left; the difference between the two is charged
to its deadline (`explore` found a rollout that ran 7 s over without that). A wall clock that is hours wrong, either
way, costs the rollout and nothing else. What is still assumed is in docs/GUARANTEES.md: that the new leader's wall clock
is not behind by just about the time that was lost.

**The other half.** A leader could commit a success and then find that it cannot make it durable, and so cannot show it. To
make that rare, a leader that can reach no store ticks twice a second, and decides nothing but the deadline unless one of
those ticks has just become durable. The window that remains is the last store and the spare controller both going within
that second.
