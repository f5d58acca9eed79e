# From the publisher to two regions

A *publisher* is whoever hands a new build to the stores: a builder, or `fleetwave ship`. It uploads to one store, and a
store in a second region fetches from the first.

**Speed.** The upload comes before everything else, and 10 GB must not take longer than the 16 s that a host needs.
`go test ./internal/distribution/store -run xxx -bench Upload -benchtime 3x -count 3` times 200 MB of random bytes over
loopback TLS, until they are verified and synced. The two versions ran alternately, on a busy 32-core machine.

| Version | tmpfs, MB/s | Disk, MB/s |
|---|---|---|
| The piece inside a protobuf message | 453-485 | 430-474 |
| The piece after its message, read into a reused buffer | 1,139-1,311 | 995-1,203 |

The first version copied each piece several times in the one goroutine that reads the connection. A chunk is
compressed only while others wait for the network, so there is no setting for it. Uploads were not deltas at
first; [passes](passes.md) changed that. Chunks that the store already has are not sent.

**Which store.** First I took the publisher's region, and then the member list's order. An operator has no region, and the
member list's order is that of enrolment, so `ship` in the lab sent 30 MB across the WAN and took 7.7 s to be ready. Now a
publisher without a store in its region takes the one that accepts a connection first.

**Until the second region has it,** the publisher keeps offering the build. A store that was wiped or damaged in that
time gets it again. `scenarios/store-faults.yaml` does both.

**In which order the second store fetches.** Newest first seemed obvious, since a train takes the newest ready build.
On the dashboard no train left for 15 s: each new commit pushed aside the build that was half fetched.
`bin/fleetwave-lab run scenarios/thin-store-link.yaml`, one run each, merge to healthy in seconds:

| Order | p50 | p99 | Rollouts |
|---|---|---|---|
| Newest first | 21.7 | 36.7 | 1, after the commits had stopped |
| Newest first, but finish a build once a tenth of it is here | 9.8 | 14.0 | 8 |

The first grows without bound while commits keep coming. Builds older than a ready one get no such favour.

## Where a large upload's time goes

In `large-delta.yaml` the first store had 10 GB only after 36 s, so I looked for a stall. There is none. With the benchmark
above set to 2 GB, the upload ran at 1,047 MB/s on four cores, as it does with 200 MB. In the lab, with that scenario cut
to 2 GB and one host, the first store took 10 s, and the four cores that all the nodes shared were full throughout. By
`perf record -g`, one run, the first store spent:

| CPU s/GB | A relink | Fresh bytes |
|---|--:|--:|
| Receiving: TLS, SHA-256, and writing to tmpfs | 0.8, 0.8, 1.7 | 0.7, 0.8, 1.6 |
| Making deltas, or finding that there are none | 5.6 | 0.5 |
| Indexing a build, as the next one's base | 0.8 | 1.5 |
| All, with serving two peers | 10.2 | 8.2 |

Two thirds of the writing is the kernel clearing fresh pages. So the upload is a third of what a store does
with a relink, and a store that is short of cores takes it in slowly. On paper it needs twelve for the full rate.
Nothing here was changed. What could be saved was the wait before the upload begins ([drafts](drafts.md), since removed).
