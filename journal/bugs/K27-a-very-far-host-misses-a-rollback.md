# K27, M38: A host with a round trip of over 10 s misses a rollback

**Found by** reading the journal, and shown by a tester (a model), in "bytes".

**How it showed.** At 11 s the host never connected, and served the withdrawn build.

**Cause.** A handshake has 10 s, and the longest permit 11 s.

**Fix.** None was built. [F10](F10-slow-link-never-connects.md#what-the-first-fix-left) has the two histories: a permit must outlast the round trip, and the next withdrawal must wait for it.
So the limit can be moved and not removed. To move it would let one slow or stolen host delay every withdrawal by as much, and let strangers hold handshakes open for longer.
The search among over 500 relays was not looked at again.

**Test.** The tester's script, which is expected to fail.
