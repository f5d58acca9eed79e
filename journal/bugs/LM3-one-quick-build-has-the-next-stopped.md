# LM3. After one quick build, the next sound one is stopped

Found by a tester (a model), at the limits.

## How it showed

A service's first build took 0.2 s. The next was stopped as overdue just before it ended, and every build on top of it was thrown away.

## Cause

`patienceFor` trusted a single build.

## Fix

No build is overdue until five have ended.

## Cost

A build that hangs among a service's first five keeps its builder until `source.timeout`. After five quick builds, an emptied cache still costs one stopped build. Probes still begin late after a quick first build.

## Test

`TestNoBuildIsStoppedBecauseTheFirstWasQuick`.
