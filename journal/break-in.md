# Breaking in, and a hostile reading

This entry records an attempt to break the promises with stolen credentials, and a review of the controller's code with
the same aim.

The attacks are in `internal/lab/breakin`. The reading was of `state`, `rollout` and `controller`, against P1 to P10, and
its tests are the two `hostile_test.go` there. What they found is in [bugs-found.md](bugs-found.md). Nearly all of it was
found by reading, and then shown with a test. The fuzzers, at 10 s each, found nothing more. These were the choices.

**The cut-off exception.** Goals are signed for ever, and a host with an empty disk takes any. Goals could expire, but
then the leader must sign them again all the time, and a host that is cut off for long loses its last good build. Instead
the exception needs one earlier permit. From that permit on the host's goals only rise, so a relay can do no more than
be late.

**Host numbers after a restore.** The member list outlives a lost log, but it cannot change with every host that enrols,
because every node saves each one. So it carries a limit that rises in steps of an eighth, from 64 to 4,096. A restored
log goes on above the limit. Any term that may have lost entries does the same, since the replicated state cannot tell
the two apart.

**Withdrawn commits go back in the queue.** A flag for listings would have been less code. But the count of queued
commits, the merge-to-live time and `where` would each have needed to know of it. Writing the test showed a worse fault:
after an operator's rollback and a thaw, bisection shipped the suspects again, with only health checks to stop them.

**Parts, not bytes.** A relay's message may have 64 MB, and an empty part takes two bytes. A lower limit would have
needed summaries to be split. Counting the parts first costs nothing for a message under 2 MB.

**Not done at the time** ([quotas](quotas.md) came later). Hosts' failures are not signed, so a relay can bar a good
build. Nothing limits a member's calls or connections. A receipt is forgotten after 10,000 later orders, and a copy of
an order that came later still would run. A fleet can have had 1,000 service names at most, deleted ones included.
