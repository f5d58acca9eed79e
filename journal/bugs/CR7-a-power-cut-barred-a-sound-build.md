# CR7: Under `ignore_silent`, one power cut barred a sound build

**Found by** a model tester, on real processes.

**How it showed.** A region with most of a first wave lost its power. After a minute the build was barred for silencing its hosts "while the other hosts still report".

**Cause.** The other hosts were taken from the count, and the rule had taken the region's other hosts out of that.

**Fix.** The control is every host of the stage that has not started the build, counted or not. Hosts of a rack or region in which nobody reports accuse no build.

**Cost.** A build that takes down whole racks is no longer barred. Its second try freezes the service instead.

**Test.** `rollout.TestAPowerCutBarsNothingThoughTheRuleHidesItsWitnesses`.
