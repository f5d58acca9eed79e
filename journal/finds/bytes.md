# Uploads, stores, the swarm, and what reports say

## BY9. A store with a bucket needs local room for every build
Other broken promise. `store --bucket s3://...` on a small disk.
PRODUCTION.md asks for "Room for the builds, or a `--bucket`". Give both stores a bucket and 70 MB. Ship three builds of 20 MB.
Expected all to ship. The third is refused for space, and runs into its deadline.
Breaks B1, and docs/PRODUCTION.md:10. Cause: distribution/store/backends.go:37 keeps a full cache in `--data`.

## M12. A cut-off host starts a withdrawn build
Other broken promise. Ordinary faults: a power cut, and no network at boot.
Power a host off. Roll its build back. Start it, cut off.
Expected no start of that build. It starts and serves it.
Breaks B18, B19 (L2). Cause: the start without a permit, in host/reconcile.

## M34. A build with one copy counts as ready
Other broken promise. An ordinary fault.
Kill one of two stores, and empty its disk. Ten seconds later, `ship --build` an earlier build. `CASE=damage` spoils one copy instead. `CASE=underway` loses the store after the first wave.
Expected a wait for a second region. The build reaches all hosts with one good copy.
Breaks B24 (L28). Cause: control/rollout/stores.go:15, distribution/store/worker.go:16, control/state/rollouts.go:307.

## K15. A slow fault spoils the fallback too
Other broken promise. A fault that needs over five minutes, or over a quarter of `rollout.deadline`.
With a deadline of 24 s, ship a commit that dies after 12 s. Hosts give up, and serve the sound build. Merge an unrelated commit.
Expected its rollout to stall. It succeeds, and hosts then go back and forth between two bad builds.
Breaks D18, E74. Cause: control/rollout/abandoned.go:19, :86.

## K27. A very far host keeps a withdrawn build
Other broken promise. A round trip of 11 s, with no loss.
Delay one host's connections. Roll back.
Expected it back within `rollback_deadline`, here three minutes. Every handshake times out, and it serves the withdrawn build.
Breaks B20 (L6). Cause: transport/wire/wire.go:31. The part about 500 relays was not tried.

## Leads
None of these has a script.
- While a store refilled 1,500 tiny builds of 100 services, a `ship` took 9 to 34 s, and not 2 s. The machine was busy.
- A restarted store with 191 builds of 30 MB lost its links to the controllers, and `status` said that it did not answer (see BY25). The machine was busy.
- Of several waiting builds that share a change against the base, only one is kept as a delta. The others are kept whole: 496 MB for 31 builds of 20 MB. Probably `reuseChunksOf` (distribution/cache/copy.go:181) fills their links with plain chunks.
- A bucket that is down for 45 s adds every build to `store_damaged_total`. The alert's runbook then says to replace the disk.
- `limits set --link` accepts a region that does not exist.
- After `delete`, the running rollout's ending says that it was rolled back "to build X", though hosts stop the service. `history` no longer lists it.
- Not tried: a `ship` that exits with 5 also stops its upload (operator/cli/ship.go:78). If the order was accepted, that should block the service as in BY2.
