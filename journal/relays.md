# Relays: state, not queues

A relay stands between a region's hosts and the leader. It passes goals and permits down. It passes up *summaries* of
its hosts' reports, in which each *fact* (such as "healthy on this release") is a bitmap of hosts, and batches of their
requests for permits (*asks*).

**The problem.** A relay has 8,000 hosts. Any of them may be frozen, slow or hostile, and none may delay a permit,
which expires two seconds after it was asked for.

**Options.** These were weighed on paper; only the second was built.

1. A bounded queue for each host. It needs a rule for overflow, and a slow host reads through stale goals before it
   sees the rollback.
2. No queue. The core records what each host has been told, and makes the next message from the present state when the
   socket is ready for one. Goals coalesce by construction, memory is fixed, and "the goal before its permit" is the
   order of two statements. An idle host has no writer at all.

`TestAHostThatDoesNotReadHoldsUpNobody` sends 40 goals of 1 MiB. The host that reads gets each; the one that does not
gets only those that fitted in its socket, and then the last.

**Summaries are paced by their size.** The plan was a summary within 10 ms of any change. But hosts pick relays at
random, so one relay's numbers are scattered and its bitmaps do not compress: by arithmetic, 15 KB for each fact at
120,000 hosts, about 100 KB for each summary, and 80 Mbit/s from every relay during a wave. So the gap after a summary
grows with its size, to keep it under 10 Mbit/s. A small fleet still gets 10 ms. Progress bytes alone wait 250 ms, since
only people read them.

**Asks are not gathered on a timer.** The first goes up at once, and later ones share a batch if they come within 5 ms
of the last. At a failover the unanswered ones are batched again for the newest term. That is safe, because a permit's
life is counted from the host's ask.

**What one stolen host could do to the others**, found by reading the code and closed:

- Cut its error text in the middle of a character. Protobuf refuses to send that, so the relay's link would die.
- Invent releases to swell the batch that it shares. Only those that a goal names are passed on.
- With 16 others, invent more facts than the leader takes in one aggregate. Aggregates are capped, the goal's subjects first.

`FuzzFromHost` and a property test (`TestSummariesAddUpToTheLiveReports`) found nothing more.

**When a relay hears no leader.** A host cannot tell an election from a cut link, so it waits, moves on, and waits twice
as long there. That is right for an election, and wrong when its region is cut off from the leader's alone: with three
relays at home it spent 4, 8 and 16 s on them, and did so again each time that it tried to come home. In
`deaf-region.yaml` the last host rolled back after 55 s. Now its first move is to another region, and on a later try of
home it leaves a leaderless relay at once: 11.5 s, about half of it the relay's noticing (one real run of each). The
price is that a long outage of the controllers sends hosts to other regions for nothing. Letting a relay reach the
leader through another region's would spare them that, and was not built.

## Limits that an honest host could reach

A relay hung up on a host that reported on 257 services, before it had sent the goal that deleted one. So nothing cured it. The limit of 256 kB on a message would have done the same at about 400.
Limits that fit 1,000 services would let a stolen host send 4 MB to any relay. They now grow with the services that the relay knows, so a small fleet keeps the small ones. A host also cuts its own list of facts to the relay's limit.
