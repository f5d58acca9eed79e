# BY5: `ship --build` took a build that no store has

**Found by** a tester (a model), in "bytes".

**How it showed.** Its rollout held the service until the deadline.

**Cause.** Any registered build could be ordered.

**Fix.** The command refuses it. So do the controllers, unless the caller has registered the build within the last minute, as older commands do just before they upload.

**Cost.** The controllers wait 5 s for word from a store before they refuse.

**Test.** cmd/fleetwave/testdata/upload.txtar
