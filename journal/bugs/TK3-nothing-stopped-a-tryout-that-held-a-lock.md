# TK3: no order took a tryout that held a lock off its host

**Found by** a tester (a model).

**How it showed.** Unmerged code served on after its tryout, despite `stop_first_on_rollback`. `rollback --stop-first` was refused, or did nothing.

**Cause.** A tryout's release has the sequence of the next release, which neither the key nor the order covered.

**Fix.** Both cover the tryouts that have ended, passed ones too. The next release ends the order, so that it does not hold for that one.

**Cost.** None.

**Test.** `state.TestATryoutsProgramCanBeStoppedFirst`
