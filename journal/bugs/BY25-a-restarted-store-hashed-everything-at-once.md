# BY25: a restarted store hashed all its builds at once

**Found by** a tester (a model), in "bytes".

**How it showed.** `/healthz` took 7 to 10 s.

**Cause.** The bound was in the store's workers, and the swarm opened every build too.

**Fix.** The bound is in the cache. Bases have a line of their own, and a new build hashes its base at once.

**Cost.** After a restart, an old build waits for its turn before it is served.

**Test.** `cache.TestARestartedStoreHashesFewBuildsAtOnceAndItsBasesFirst`
