# SE22: `apply` after a restore stopped a service that shared its build

**Found by** a tester (a model), in "settings".

**How it showed.** Every host stopped it, and `keep` was refused.

**Cause.** A lost service was known only by a forgotten build.

**Fix.** As for [SE16](SE16-apply-believed-one-empty-store.md).

**Cost.** As there.

**Test.** As there.
