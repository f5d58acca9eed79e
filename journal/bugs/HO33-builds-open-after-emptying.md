# HO33. Builds were open to every service after `--data` was emptied

**Found by** a tester (a model), in "hosts".

**How it showed.** `builds` had the mode 0755, and one service read another's build.

**Cause.** It was made again as the parent of a build, with the mode of those.

**Fix.** A private cache makes its own folder first.

**Cost.** One `stat` for each folder of a build.

**Test.** `TestAPrivateCacheIsClosedAgainAfterItWasRemoved` in internal/distribution/cache.
