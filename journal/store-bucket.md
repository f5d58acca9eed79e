# What a store's bucket is

A store keeps builds either in a folder or in an object-storage bucket. Its *catalogue* is the leader's list of the
builds to keep, and a *scrub* is a background reading that looks for damage.

**The problem.** P7 says that a ready build is synced. The design put every store on gocloud.dev/blob, with a folder by
default. But `fileblob` (v0.51.0) has no call to `Sync` at all: it writes a temporary file and renames it. And a store
also needs a cache, to seed the swarm and to make deltas.

**Options for a folder.** 200 MB in chunks of 128 KiB, on a virtual disk, three runs each. The machine was shared.

| Option | Time | Copies on disk | Synced |
|---|---|---|---|
| Cache, and each chunk through `fileblob` | 0.20 s more work | 2 | only the cache's copy |
| The same, with an fsync of each object (16 at once) | 0.32-0.39 s more work | 2 | yes |
| The folder is the cache | none | 1 | yes |

The first two rows come from a throwaway program that only wrote the objects.

**Chosen.** The folder is the cache. It already syncs while chunks arrive, and already knows how to verify itself.
`--bucket FOLDER` puts it outside `--data`. Anything else is a `blob.Bucket` (`s3://` is linked in), with the cache as
its cache: each chunk is written as the cache gains it, and the manifest last. This departs from the design's words.

**A wrong guess.** I let an object count as saved if the bucket listed it. `TestS3`, against versitygw, wiped a cache
and damaged one object; another store refilled the cache first, the object was never read, and the build was listed.
Now an object counts only if this process wrote it or read it back. The price: a store on S3 reads its whole bucket at
each start.

**Removing builds.** A catalogue can be stale in ways that its version does not show: a store that has restarted has
forgotten the newest, and one that is cut off hears none while uploads go on. So a build goes only when one leader has
left it out for 30 s without a break. That needs nothing on disk. `TestRetention` has the cases.

**Since then** a store keeps most builds as deltas ([chains.md](chains.md)). A remote bucket still gets whole chunks.

**Not done.** The cache of a store on S3 holds every listed build. Scrubs are limited to 100 MB/s on average, but each
build is read in one burst, and through the page cache, so rot under a cached page is found late.
