# CO134. Keep created a deleted service again

**Found by** a tester (a model), in "core-fixes-2", who tried to break the fix of [OP48](OP48-a-first-upgrade-could-not-be-kept.md). That page has the cause and the mend, and the tester's script shows it.
