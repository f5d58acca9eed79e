# Bounding the memory that a caller can take

A *stranger* is a caller with no certificate, and a *member* is one that has enrolled. A *summary* is the message in
which a relay passes its hosts' reports to the leader.

**The problem.** A caller with no certificate could begin `Enrol` calls and never finish them. The handshake was bounded,
and so was each request's size, but HTTP/2 allows 250 calls on a connection and nothing bounded the connections. From
outside, 80 connections took a leader from 61 MB to 1.1 GB. A stolen relay did much the same with long strings in its
summaries, which the leader kept for every service.

**What we measured.** `go test ./internal/lab/breakin -run Memory` makes both attacks on real controllers.

| Attack | Growth before | After |
|---|--:|---|
| 80 connections of 250 stalled calls, with no certificate | 492 MB | under the test's limit of 200 MB |
| The same with a host's key, or a viewer's | 493 MB, 481 MB | the same |
| A relay's summaries of 8 MB for each of 60 services | 672 MB | the same |

**Options.**

- *A deadline for reading a request.* It bounds how long memory is held and not how much, since the attacker starts again.
- *A limit for each source address.* Hosts behind one NAT enrol in thousands, and an attacker may have many addresses.
- *A quota for each class of caller* (chosen, `quota.go`). Members are counted by key. Strangers share 1,024 places of two
  calls each, and when those are full the oldest is closed once it has had two seconds, so an honest caller queues and
  then gets in. A member that opens too many connections loses its oldest, so those left by a crash never lock it out.

For relays we first meant to bound every string. One budget for all that a relay has said is shorter, and also covers
bitmaps and fields that the leader does not know. An honest relay always fits, because its first summary is one message.

**A wrong guess.** We first refused compressed requests from every untrusted caller. An existing test showed that operators'
clients may compress, so their requests are now bounded after decompression and only strangers' are never unpacked.

**What is left.** More than about 5,000 strangers at once overflow the queue, and honest ones must then retry.

# The same hole, by another door

**The problem.** 1,500 strangers who kept reconnecting, each with two unfinished calls, took a leader from 39 MB to 1.85 GB in a minute.
The quota counted open connections, and the memory was in closed ones. When an HTTP/2 connection closes with a call open, `net/http` starts
its idle timer again, and the timer holds all of its buffers for two minutes.

**The fix.** Servers have no idle timeout. Quotas bound the idle connections, and pings end the dead ones. A shorter timeout would only
have divided the figure, which grows with the rate of reconnection.

**The other doors.** Asking what else a stranger can make a server hold gave [the list in SECURITY.md](../internal/lab/breakin/README.md#what-a-stranger-can-make-a-server-hold).
An unfinished handshake could hold 256 KiB of certificate, a follower passed unfinished calls on to the leader, and the ports for metrics and
the dashboard had no bound at all. Strangers now share 384 places of one call each.

**Figures.** `go test ./internal/lab/breakin -v -run 'LeadersMemory.*/calls' -siege 5m` keeps the 1,500 strangers going for five minutes. The
leader's resident memory peaked at 216 MB. A new client asked it something every second, and the slowest of 282 answers took 2.1 s, under a
load of over 100 on 32 cores.

# Why an upload of two bytes timed out

It was seen once, while a store removed ten old builds. The store deleted them while it held the lock that every upload
takes to pin its build, and the lock under which the cache admits one. Deleting gigabytes on ext4 takes many seconds.
`TestAnUploadDoesNotWaitForOldBuildsToBeDeleted` holds one deletion still, and the upload never finished. Old builds are now
renamed under the locks and deleted afterwards. The first fix missed a second deletion under the same lock, that of the
file of encoded pieces, and the same test found it.
