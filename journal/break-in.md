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

## After the fixes of S1 to S16

Somebody who had written none of those fixes repeated the attacks on them, on loopback.

**The reproductions** of S1 to S16 and A9 were each run once, and none showed. That is not the whole of S9 and S16, whose narrower cases are known issues.

**Variants.**

| Of | What was tried | What came of it |
|---|---|---|
| S3, S15 | Binding and connecting with plain, Multipath TCP and inherited sockets, by fast open, deferred and from a chosen address | All refused. The kernel had no SMC. |
| S5 | Each call that changes anything, on a fleet | All are in the audit record. Sign-ins, a host's change of address and builders' reports are not, and are no orders. |
| S5, S9, S11 | 10,000 hosts that come and go | They emptied the audit record. Fixed: [X-churn](bugs/X-churn-hosts-that-left-emptied-the-audit-record.md). |
| S12 | Many names from one token | The leader grew by 40 MB for each viewer. **Partly fixed**: [S12](bugs/S12-a-viewer-fills-the-memory.md#what-is-left). |
| S13, T17 | Another team's commit with the words of a revert | It was believed. Fixed: [X-mimic](bugs/X-mimic-another-teams-commit-passed-for-a-revert.md). |
| S9 | A fleet that has lost all its successes, by reading only | A token without `--hosts` then had no limit again. Fixed. |

No new variant was tried of S1, S2, S4, S6, S7, S8, S10, S14, S16 or A9. Their files in [bugs](bugs) have those that others tried. The four suspicions are in
[bugs/README.md](bugs/README.md#suspicions-about-security).

**A rollback gets through.** `breakin.TestARollbackGetsThroughWhileThievesTakeAllThatTheyCan` has a deployer roll back during the attacks of S10, S12, S14 and the first of A9,
all at once, and waits until every host has gone back. Its hosts still have the earlier build, so it does not show one that must fetch it from a store under attack.

**SECURITY.md's table** had understated three things: the token for hosts in a fleet without a success, the memory that any token can take, and whose orders a deployer can push out of the
audit record. The first is the one theft that is known to break the letter of P11. A stolen relay can also show a false success on the dashboard, though no ending comes of it.
