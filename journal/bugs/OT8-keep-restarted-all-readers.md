# OT8: `keep` restarted all readers at once

**Found by** a tester (a model), on real processes.

**How it showed.** Data was kept before its reader, and went back without the reader's bounds.

**Cause.** The bounds come from the reader's record, which was still the backup's.

**Fix.** `keep` takes data last. It is refused for data while a reader awaits it, or is known only to relays or stores.

**Cost.** A refused reader holds up the `keep` of its data.

**Test.** `TestReadersAreKeptBeforeTheirData`, `TestDataIsNotKeptWhileAReaderIsKnownOnlyToRelays`.
