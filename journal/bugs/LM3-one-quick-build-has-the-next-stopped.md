# LM3. After one quick build, the next sound one is stopped

Found by a tester (a model), at the limits.

## How it showed

A service's first build took 0.2 s. The next was stopped as overdue just before it ended, and every build on top of it was thrown away.

## Cause

`patienceFor` trusted a single build.

## Fix

Until five builds have ended, a tree is stopped only after a quarter of `source.timeout`. An overdue build still gives way to work that has no builder.

The first fix let no build be overdue until five had ended. The script ST1 then showed again: in a young service, the fix for a hung build waited for the whole `source.timeout`. That costs far more than one needless stop. Asking for two builds in place of five was tried next, and failed this bug's test, whose service has had two.

## Cost

A build that hangs among a service's first five makes its commit a suspect after five minutes by default, and not after one. After five quick builds, a slow one or an emptied cache still costs one stopped build. Probes still begin late after a quick first build.

## Test

`TestNoBuildIsStoppedBecauseTheFirstWasQuick`, `TestBuildsThatHangGiveWayToTheirFixInAYoungService` and `TestABuildThatHangsInAYoungServiceIsStoppedLongBeforeItsTimeout`.
