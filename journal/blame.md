# Blame rests on evidence

When a program fails on a host, either the build or the host may be at fault. This entry explains when Fleetwave
*blames* the build, which rolls it back and bars it. An *excuse* is a reason to put a failure down to the host, such as
a damaged disk.

**The problem.** A host decided alone whether a failure was the build's, from a list of excuses, and the leader believed
the first host that found none. Use from outside showed both halves to be wrong:

| Tried | What happened |
|---|---|
| The one program of a first wave is killed once | A sound build was barred after 2 s. |
| A program truncates one of its files and crashes | Each crash was excused as disk damage, and "failing" stayed at 0. |
| A program kills its supervisor after 1 s | Nothing was recorded. It reached every host, and the rollout ran to its deadline. |
| 4 of 1,200 hosts are dead, and the build fails on 4 | It stayed on all the others for 44 minutes. It now ends after 142 s. |

**The rule** is `evidence.blame` in `rollout/evidence.go`: two hosts on which the build fails and the stable build does not.
It sees only sets of hosts and three numbers, so that it can judge any group of hosts.

**How the stable build does on a host.** "It has failed there" would excuse every build on a host that crashed once last
month. So a host says whether a release *keeps* failing: twice, without five good minutes since. That misses trouble that
begins while the candidate serves, such as a database that goes away. So a host is a witness only once it has been healthy
again, on either build. This costs one restart, and the 2 s for which the restart's permit holds up the rollback. Starting a
second copy of the stable build as a control would be more exact, but some programs must not run twice.

**The second host.** A first wave of at least two would be simplest, but would double the exposure of every rollout that
asked for one. A host is added only after a failure. Taking any host and waiting one bake would be wrong in two ways:

- The draw goes round the regions, so a build that is bad in one region would meet a second host in another, and never be barred.
  The second host comes from the same region. If the wave has other hosts, they get their turn first.
- A build that fails after 12 s, with bakes of 10 s, fails on the first host early in the last wave. That host then bakes again
  just as the others reach 12 s, and success races the second failure. The second host runs for as long as the first did.

Simulated on 24 hosts, from the order to the rollback, with the hosts exposed in brackets:

| The build | First wave of 1, before | Now | First wave of 5, before | Now |
|---|---|---|---|---|
| crashes on start | 3.0 s (1) | 3.2 s (2) | 3.0 s (3) | 3.0 s (3) |
| crashes after 2 s | 3.2 s (1) | 7.8 s (2) | 3.1 s (5) | 5.1 s (5) |
| fails its check after 2 s | 4.7 s (1) | 10.8 s (2) | 6.6 s (5) | 6.6 s (5) |
| never gets ready in 60 s | 61 s (1) | 121 s (2) | 61 s (5) | 61 s (5) |

This table first showed six hosts in the third row. A host that fell sick in a bake was replaced at once as a straggler,
before it had said why. It now gets the same patience as a host that is late.

A wave of one pays by seeing the failure twice, one after the other. A first wave of two hosts avoids that.

**One host, again and again.** Under 200 hosts, a host that has given up makes success impossible, and is still only one
witness. Going on through the waves might find a second, but would put a doomed build on the whole fleet. The rollout ends as
*stalled*, which bars nothing. The price: a build that is bad on a few scattered hosts, of which the waves have met only one,
is not barred, and the train tries it again every five minutes until a newer commit comes.

**Excuses** are kept, because flipped bits on two canaries should not bar a build, but there are two for each release. A
program that was never started is excused for ever: permits that run out on thousands of hosts of an overloaded fleet say
nothing about bytes that never ran. Those failures are counted all the same, and five of them let a stalled rollout end.

**A supervisor's death** is noticed by the state machine, and not by the supervisor's client. The client sees only a connection that
closes, and would miss `kill $PPID`, after which the supervisor drains its programs in good order. Only the wanted program is
blamed. Blaming the stable program that died beside it would make the trouble look shared, and excuse the killer.

**Counts travel as facts,** one set of hosts for each count up to 20, so that relays still only merge bitmaps. The replicated state
keeps their sum at the start of a bake, which lets a new leader see that the bake was interrupted.
