# GE3: `keep` withdraws a success that stood

**Found by** `fleetwave-lab explore --days`, with seed 79, in virtual time only.

**How it showed.** Two commits ship, and a backup is taken. The older build is shipped again with bad settings, and barred. After a restore and `keep`, its first success is shown as withdrawn, and `where` calls its commit `failed`. The stable build has that commit.

**The cause** has not been traced. `keep` seems to take every success of a build that the goal lists as withdrawn to have been withdrawn, and its commits not to have shipped.

**Not fixed,** and no fix has been tried. The test is in `knownbugs/GE3`.
