# CN105: SetLimits did not check `only`

**Found by** a tester (a model), in "input-fixes".

**How it showed.** A link got two caps, and a misspelt name was confirmed.

**Cause.** The fix for OR10 trusted the list.

**Fix.** Both are refused.

**Cost.** None.

**Test.** `TestAnOrderChangesOnlyTheCapsThatItNames`
