# SE28: after `keys retire`, `keep` could read no goal

**Found by** a tester (a model), in "settings".

**How it showed.** One service could not be kept, and another stopped.

**Cause.** No goal is signed again during the wait.

**Fix.** `keys retire` is refused until `keep`. To trust a retired key here would let its thief choose what hosts run.

**Cost.** A rotation after a restore finishes later.

**Test.** `state.TestKeysAreNotRetiredBeforeKeep`
