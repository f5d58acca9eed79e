# N2. After the healing, `chaos --mixed` waited in vain for a service with stages

## How it showed

With seeds 8803 and 8811, the last, sound commit of `news` never reached the last stage. Once T7 was fixed, seed 66021 failed a step earlier: a release never left its gate.

## Cause

There were three.

- **8811 was the product: J2.** The sound commit was merged 0.3 s before a thaw. An older one with the fault departed first, failed in the last stage, and took the sound one with it.
- **8803 was the lab.** A commit that is bad in the last region was one release ahead of its fix. Its verdict withdrew and barred the later release too, as it must, since nothing shows
  that this is the fix. The lab's operator thawed, and neither merged a commit nor lifted that bar.
- **66021 was the lab.** The only release at a gate had a reverted commit, and every later commit was bad. The gate rightly held it, and the lab demanded empty gates before it would merge its sound commit.

## Fix

Before its last commit, and after a restore, the lab accepts a gate that waits for a later release, and then demands that each host serves the release of its own stage. After
its last commit it demands empty gates, as before. If that commit's build is barred only for coming after another, the operator lifts that bar, and the same commit must still succeed within the same time.

## Cost

None in the product. No checker's excuse changed.

## Tests

`chaos --mixed`, and those of J2.

## Attacked

Somebody else read both changes. The one at gates takes the leader's word that a release is obsolete, but the last commit must still empty every gate. Lifting the bar could have hidden
J2 itself, as in 8811, so the operator no longer lifts it if the last commit was merged while a rollback had the service frozen. Before that narrowing, at 0757d9b, seeds 8811 and 8803 each passed
their first run (`--mixed --minutes 3 --hosts-per-region 2 --host-memory-mb 40`).
With the narrowing, 8811 passed its first run too.
A third person read the narrowing. It only takes away an order that helped the last commit, so the run is stricter.
