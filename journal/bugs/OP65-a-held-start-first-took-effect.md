# OP65. A held or withdrawn `start-first` took effect

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A file for the next build stated `start-first`, and was held, or rolled back with that build. A new secret then ran two programs of the old build on one home.

**Cause.** The goal went by the newest file.

**Fix.** When a file first states it, the record notes the stable release's settings, and with `--hold` and no other change its build. Sharing is forbidden while any stage has such a release. Making the statement part of the run section was rejected: it would restart every service that has to state it after the upgrade.

**Cost.** While a later stage still has the former release, the first stage's switches pause too.

**Test.** `TestAStartFirstThatIsHeldOrWithdrawnIsNotInForce` in internal/control/state.
