# One budget of turns

## The problem

Testers broke `max_unavailable` and `min_healthy` in eleven ways. There was one `turnBudget`, but waves, rollbacks and drains each worked out its input in their own way.
And hosts stopped healthy programs for reasons of their own, of which the leader knew nothing: a return to earlier data, a second look, a new label, a retry of the stable build.

`explore` had missed all of this. Its world with data had one reader and fixed labels, it did not check `per` there, and it excused every stop within a minute of a failure on that host.

## Who is unavailable

`rollout/unavailable.go` now gives the one answer: a counted host that reports and is down, or any host that a turn has taken down or may yet. The three copies had differed in these ways.

| Copy | What it got wrong |
|---|---|
| A wave's | It kept a place for a broken host that was out of the count. |
| A rollback's | It dropped every host on which the stable build kept failing, so each failure handed its turn on. |
| That of drains and deferred hosts | It dropped a host that died in its turn. |

## Stops that the host decides on

| Option | Why not, or why |
|---|---|
| Refuse a second reader of such data | It would take away the manual's own example, and leave the second look, labels and fallbacks as they were. |
| Defer every host that may come to want a stop | [Considered earlier](shards.md#what-a-stricter-checker-found). The leader cannot know when a host's pause ends, so it would give turns that are not used, each with a new goal. |
| Have hosts ask for every restart, and give data no turns of its own | It is the simplest rule, but was not built. Agents of 0.5.0 would restart for data all at once during an upgrade. A reload in place that crashes the program would reach all replicas together. And every ordinary turn would cost two more goals. |
| **Have hosts ask only for what the leader has not ordered** | Chosen. Ordinary rollouts are as they were. |

The host reports `KIND_ASKS_FOR_TURN`, and the goal's `asked_turns` lists the hosts that have been granted one. Three details make that safe.

- A granted host is unavailable for as long as the goal lists it, so a new leader needs nothing from the last.
- A host that asks no longer holds the turn that its data had, or the two would wait for each other. So that it cannot use that turn after all, it asks for every later restart of the same program.
- A grant is good for one request. The host makes no other until the leader has ended it.

The deadline of a rollback of data still outranks the bounds. Hosts that ask, and have yet to come back from such a rollback, are hurried by the same rule as a rollback's own.

## Hosts that change shards

The first idea was that a host reports when its program does *not* fit its labels. That leaves a gap between the order and the host's new certificate, which lasts for as long as the host is cut off.
So the order itself records the host as moved, and only the host's word ends that. Its word has a digest of its labels, and only moved hosts send one, since 120,000 different digests would swell every summary.

A moved host was first to be left out of every shard. But a label that changes one variable on all hosts would then empty the balancer, and exempt every host from `min_healthy`. So a host is moved only with respect to the labels that have changed.

## What the stricter checker found

`explore --with data,shards` now has a second reader and moves hosts in half of its seeds, checks `per`, and excuses only the stop of a program that has itself failed. Three of the first 48 seeds failed.

| Seeds | What happened | Mend |
|---|---|---|
| 9002, 9010 | A rollback's last call had put two replicas in turn at once. Both then got turns for new data, since a host that is in turn needs no place. | New data waits while the bound is exceeded. |
| 9015 | A host got its data's turn while it was down, came up, stopped for that data, and was cut off. It was counted only while it reported. | It keeps its place for as long as any other silent host. |

Ten of the next 160 failed, and one of the first dozen with tryouts. One of those broke `min_healthy`, and the others only `per`.

| Seeds | What happened | Mend |
|---|---|---|
| 10031, 10145, 10149 | A grant and a turn for data were given in the same step. The grant's promise had been dropped, because a wave had admitted that host earlier. | A promise stands for as long as its host asks. |
| 10062 | Data stood aside after it had stopped the program, and gave its turn back while that was still down. | It gives it back only once the program is healthy. |
| 10066, 10137 | A host that had got a turn while it was down needed no place for the next, although the bound was exceeded. | A request always needs a place. New code waits while another of those turns is in use. |
| 11011, with tryouts | An agent was restarted while it asked, and the next one took the data's turn to stand. | A program that an earlier agent started is always asked for. |

Two of the next 200 failed. In 10223 two hosts had started an older build while they were cut off, and left it together. Such a host used to wait some seconds for the leader to notice it, and now asks for a turn.
With that the last excuse about fallbacks went from the other world's checker. There seed 12101 of `shards,outages` had a host drained while it was silent, which came back serving and stopped beside another's turn. It now gets a new turn.

Seed 10263 has not been mended, although later changes have shifted its timing. An operator moves a host in the middle of its turn into a shard where another has one, and both take their second look at a bad build. Each holds a turn, and `min_healthy` is kept.

Nine of 300 further seeds failed, one of them against `min_healthy`.

| Seeds | What happened | Mend |
|---|---|---|
| 20249, 20323 | A host that asked was hurried for a rollback of data that it had already finished. The leader narrows a recall only once a second. | It also goes by the present reports. |
| 20159, 20349, 20455 | Data gave a turn to a host whose program was down, and that host used it as soon as it was up. | Such a host is deferred, and new data waits while the bound is exceeded. |
| 20423 | A host joined the data service during a rollout, and so was not among those that wait. | Each wave makes such hosts wait. That holds for programs too. |

Seeds 20230, 20238 and 20452 passed after those changes, but their causes were not traced. Every batch of new seeds has found something, so more must be played before `per` can be called checked.

The real script for SD11 found one more: a replica that had crashed twice was drained while it restarted, although it was its shard's last.

## What remains

Data still has a copy of its readers' bounds, by which it paces itself, and each choice is then held against the program's budget. The copy is now always of the present bounds.
