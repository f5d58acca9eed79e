# One port, and what is worth buffering under TLS

Every node listens on a single TLS port. This entry records the optimisations that were tried beneath TLS, which were
removed ([fast-links](fast-links.md) brought some back for the swarm), and how a node admits thousands of connections at once.

## The problem

The same connections carry the swarm's gigabytes and a relay's 8,000 idle hosts. Go's TLS makes a system call for each
record of 16 KiB. A buffer for each connection would save calls, but 256 KiB for each of 8,000 is 2 GB.

## What was tried

A socket under TLS that borrows a buffer from a pool only while it has bytes in hand. The first version did so for writes
and for reads. CPU seconds for each GB, both ends together, in pieces of 128 KiB over a loopback with an MTU of 1500; the
median of seven alternating runs of 2 GB, on a machine that was very busy with other work:

| Under TLS | CPU s/GB | Range |
|---|---|---|
| nothing (`BenchmarkBulkUnbatched`) | 1.50 | 1.19 to 1.57 |
| writes gathered and reads buffered | 1.26 | 1.00 to 1.41 |
| writes gathered only (`BenchmarkBulk`) | 1.15 | 1.01 to 1.28 |

    go test -c ./internal/transport/wire
    unshare -n sh -c 'ip link set lo up mtu 1500; time ./wire.test -test.run - -test.bench Bulk$ -test.cpu 4 -test.benchtime 15260x'

The guess was that buffered reads would matter as much as gathered writes. They do not: the extra copy costs about what
the calls save. Two earlier comparisons of the first version with plain TLS showed no gain at all: 1.1 s/GB for both on
the ordinary loopback, and 2.1 for both behind a tbf of 2 Gbit/s. The ranges above overlap, too. So the gain from
gathering writes is likely, and not proved. The read buffer went, with 50 lines of raw system calls.

## Measured on a real fleet, and removed

The transport later gained three more optimisations: reads and writes by `RawSyscall`, so that the Go runtime would not
wake its monitor thread; a receive low-water mark (`SO_RCVLOWAT`), so that a reader woke once for each piece; and a
non-blocking write (`Offer`), so that `transfer` could answer without waking a writer goroutine. None had been measured
against plain `crypto/tls` on real processes. So three variants ran in turn, three times each, on an otherwise idle
machine of 32 cores, with `scenarios/nine-regions.yaml` at `size_mb: 100` (144 hosts, a floor of 8 s):

    bin/fleetwave-lab run SCENARIO --out /tmp/o --data /dev/shm

| Variant | `staged_s` | `cpu_s_per_gb` |
|---|---|---|
| all four optimisations | 11.34, 10.26, 10.27 | 20.28, 14.63, 13.69 |
| gathered writes and the low-water mark, by ordinary system calls | 10.65, 10.51, 10.47 | 15.47, 16.02, 14.57 |
| plain `crypto/tls`, with writer goroutines | 10.40, 10.34, 10.52 | 15.95, 15.90, 15.04 |

There was no warm-up, and the first figure in the first row was the machine's first run, so it is probably too high.
Without it, the optimisations saved about 9% of the CPU and about 1% of the time. The simpler form kept neither gain.
That did not justify `unsafe`, a second write path in `transfer` and a socket with two modes, so all four went. The
removal probably costs that 9%. Commit 1e304b2 has them, and `BenchmarkBulkUnbatched` too.

## Thousands of connections at once

`go test ./internal/transport/wire -bench ReconnectStorm -benchtime 1x -cpu 2` connects 8,000 hosts at once. With the
first version it took 2.3 s on two cores for both ends, with no failure, and 21 kB of heap for each host, again for both
ends.

At most 4,096 handshakes run at once. With only that bound and the 10 s timeout, 4,096 callers that say nothing would shut
the port. Evicting the oldest at once would let a burst of honest hosts evict each other. So when this admission queue is full
the oldest is evicted once it has had 2 s. This slows an attacker down, and does not stop one that opens more than about
2,000 connections a second.
