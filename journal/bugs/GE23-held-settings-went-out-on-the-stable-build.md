# GE23: a `ship` of the stable build took held settings along

**Found by** `fleetwave-lab explore --days`, and shown on real processes by a tester (a model).

**How it showed.** The ship overtook the last bake of a new build with a held file. All hosts then ran the old build with that file.

**Cause.** Whatever all hosts had was kept, for the sake of secrets, which must not go back with code.

**Fix.** Held changes go along only if that wave has a new secret or data folder. Then two promises conflict, and those that protect secrets and data win. The manual now says so.

**Cost.** None.

**Test.** `state.TestTheStableBuildTakesNoHeldFileFromTheRolloutThatItOvertakes`

What this page leaves open went when [secrets got rollouts of their own](../secrets-have-rollouts-of-their-own.md).
