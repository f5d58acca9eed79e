# OT11: A stored `looks_back` delayed every wave

**Found by** a tester (a model), on real processes.

**How it showed.** After the upgrade from 0.4.0, a ship of seconds waited eleven minutes before each wave.

**Cause.** 0.5.0 gave the stored value a new meaning.

**Fix.** The migration from 0.4.0's state marks such comparisons, and they only pause rollouts after a bad build until a file without `only_pauses` is applied. The mark is a key of the file, so that what `config` prints can be applied, and means the same.

**Cost.** A fleet that 0.5.0 has migrated cannot be told from one that meant the wait, and keeps it.

**Test.** `TestALooksBackKeepsTheMeaningOfTheVersionThatStoredIt`.
