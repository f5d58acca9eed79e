# BY26: a store that read its bucket back held up new builds

**Found by** a tester (a model), in "bytes".

**How it showed.** A build that needs 4 s took 70 to 82 s.

**Cause.** All old builds queued for the same 64 requests.

**Fix.** They are in [the backlog](BY10-a-refill-needed-far-more-room.md), and each may have 8 requests. They rest on their bases where chunks are equal.

**What remains.** A bucket has no deltas, so chunks that differ take their full room on the local disk. That is part of BY9.

**Cost.** Old builds come back with 16 requests at once, and not 64.

**Test.** store/backlog_test.go
