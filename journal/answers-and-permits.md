# An answer is not a permit

A host normally needs a *permit*, a short-lived signed answer from the leader, to start a program. This entry is about
the one exception: when a host may conclude that it is cut off, and start its last good build without a permit.

**Problem.** A host with nothing healthy may start its last good build without a permit once it is cut off, and "cut off"
meant six seconds without an answer. Use from outside showed three ways in which that was wrong. Each is now a test on real
processes in `internal/lab/outage`.

| State | Before | Now |
|---|---|---|
| Two controllers of three and no store. The new leader answers, and can permit nothing. | Down after 30 s | Back in 11 s |
| A round trip of 2.4 s. Every permit has expired when it arrives. | Down, or on the withdrawn build, after 30 s | Back in 6 s |
| The host's three relays are frozen, and a build was withdrawn while it was off. | Started the withdrawn build after 7 s | Started the right one, with a permit, in 3 s |

`explore` had missed them all, because it demanded progress only after it had healed everything. With a degraded state that
lasts, 39 of its first 100 seeds failed on the old code.

## What counts as contact

Only a permit that can be used. That alone would let a rollback set the exception off, because the leader also answers with
nothing while it waits for permits to run out, and the host would start the very build that is being withdrawn.

- *A cut-off longer than any wait* would need no change to the protocol. But the wait can now be 5.1 s, and can follow an
  election, so every cut-off host's clients would wait about twice as long.
- *The leader says why* (chosen). The grant is signed and answers the host's own nonce, so a relay cannot make it up. A
  leader that cannot make its decisions durable does not say it. The host still gives up after 18 s, so that no mistake
  of the leader's keeps it down.

## Slow links

- *Counting a permit from its arrival* is unsafe: the model refutes it.
- *Longer permits for all* would slow every rollback by 3 s.
- *A life that the host chooses* leaves a new leader to assume the cap anyway, so one longer life is as good and simpler.
- *An extended permit of 5 s, on request, for good builds only* (chosen). A host gives up on a relay whose round trip is
  over 3 s, so 5 s leaves 2 s to use it. Six would not fit in the slack of a one-minute deadline.

A new leader does not know what its predecessor granted. It can tell from the goal what may have been extended, because
a release stops being eligible only through a command that waited for its permits. So a candidate's rollback waits 2.04
s as before, even after a failover. The price is that a wave or a withdrawal in a term's first 5.1 s waits out the rest
of them. That made every failover 3 s slower, so the log now says whether any are in use ([swell](swell.md#slower-after-the-restructuring)).

A slow host in a wave can get no permit for the candidate, but can for the stable build. It is therefore not cut off,
and starts that with a permit. One ask names both, because a host that took turns between two asks would never pause.

## Other regions

The agent's ordinary failover between relays is tuned for thousands of hosts that move at once: it gives a relay that
has taken the connection 3 s, then the next 6 s, and so on. Hurrying it would bring back the stampedes of
[swell](swell.md). And it finds one relay, when the newest goal may be at any. So that failover is unchanged, and a host
that is down opens spare connections beside it (`reconcile.Search`). They are dialled 200 ms apart and the dialling
stops at the first permit, so one or two handshakes are the usual cost. What it costs when a whole large fleet boots
with no leader has not been measured.

## Wrong guesses

- The first version let time spent waiting while healthy count towards the cut-off. A slow host in a wave then did
  without a permit the moment that its program crashed, before it had asked for the fallback. A transcript showed it.
- The first test of a crash on a slow link passed in half a second, on a permit left over from the step before. The crash now
  comes first.
- The degraded states of `explore` first missed two planted bugs: a leader that forgets extended permits, and a host
  that tries no other region. No host was in the middle of a start when the withdrawal came, and the model's hosts
  skipped a frozen relay at once. Programs now crash just before the order, and a frozen relay holds up a dial.
