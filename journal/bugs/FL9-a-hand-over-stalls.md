# FL9. A supervisor's hand-over sometimes stalled

**Found by** CI.

**How it showed.** `TestAHandOverCutsNoRequestOfAServiceThatAlwaysHasOne` failed once, and then in 1 or 2 of 100 runs on busy cores. The test waited in `awaitAdoption`, and its late request was cut.
On a host, the agent would have heard nothing of its program for a whole drain.

**Cause.** A supervisor that finishes its last requests holds its lock for good, and lets go of its descriptors one by one. If the agent lost its connection, and dialled again before the listener had gone,
the old supervisor accepted it, and then waited for that lock. The stacks of a stalled run showed `acceptAgents` there, with a Unix socket open.

**An earlier try.** This cause had been guessed, and the listeners were closed first. 13 of 600 runs still failed, so that was undone, and the guess was called wrong.
Those runs were 200 at once, with a drain of 6 s. Under such a load the shortened test also fails only because its drain runs out, which is the likely reason. Nobody had looked at why they failed.

**Fix.** The supervisor notes that it has given way before it lets go of anything. It closes whatever it accepts from then on, and the agent dials again. No order of closing matters.

**Cost.** None.

**Tests.** `TestASupervisorThatHasGivenWayKeepsNoAgentWaiting`. With a drain of 6 s and 24 runs at once on two cores, the first test stalled in 3 of 240 runs before the fix, each time with that socket, and in none of 240 with it.
