# CN108: a colleague's repeat with another reason ran twice

**Found by** a tester (a model), in "input-fixes".

**How it showed.** It approved a second release, or shipped an old build over a newer.

**Cause.** A mend of OR42 let another caller's reason free the key, for every order.

**Fix.** Only that of a freeze does.

**Cost.** None.

**Test.** `TestARepeatMayDifferInItsReasonButNotInItsBuild`
