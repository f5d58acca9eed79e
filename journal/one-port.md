# One port, and what is worth buffering under TLS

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

## A crowd

`go test ./internal/transport/wire -bench Crowd -benchtime 1x -cpu 2` connects 8,000 hosts at once. With the first version it took
2.3 s on two cores for both ends, with no failure, and 21 kB of heap for each host, again for both ends.

At most 4,096 handshakes run at once. With only that bound and the 10 s timeout, 4,096 callers that say nothing would shut
the port. Putting the oldest out at once would let a crowd of honest hosts put each other out. So when the lobby is full
the oldest is put out once it has had 2 s. This slows an attacker down, and does not stop one that opens more than about
2,000 connections a second.
