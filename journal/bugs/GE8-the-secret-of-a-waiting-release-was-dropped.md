# GE8: the secret of a release at a gate was dropped

**Found by** `fleetwave-lab explore --days`, in virtual time, with seed 272.

**How it showed.** A rollback gave the first stage's copy of a release a newer secret. The next `secret set` dropped the version that the copy at a later gate had, and that then entered its stage.

**Cause.** The versions in use were read from the first stage's releases, which were taken to include all others.

**Fix.** Those of the later stages and their gates count too.

**Cost.** None.

**Test.** `state.TestTheSecretOfAReleaseAtAGateIsKept`
