# OP49: after `keep`, undoing a setting barred the sound build

**Found by** a tester (a model), in "operations-3".

**How it showed.** A build and then a setting shipped after the backup. After `keep`, a `rollback` took both back, and barred the build.

**Cause.** The goal has the stable release and the newest other build, and nothing in between. So the last rollout seemed to have brought both.

**Fix.** If releases in between are lost and the settings differ, the order could mean either. It is refused, and names `--to` for the build.

**Cost.** That refusal, at times also where one rollout did bring both. The first try went by a gap in the sequences alone, and so refused the rollback of a fix that had followed a withdrawn build. Putting a third release in each goal would lower the bound on a file's size.

**Test.** `state.TestARollbackThatMayBeMeantForALostSettingBarsNoBuild`
