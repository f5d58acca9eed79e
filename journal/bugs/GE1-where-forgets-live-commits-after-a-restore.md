# GE1: `where` forgot live commits after a restore

**Found by** `fleetwave-lab explore --days`, in virtual time (also with seed 289).

**How it showed.** A commit that was merged after the backup reached the last stage, and a force push replaced it. After a restore and `keep`, `where` said that every older commit was at that stage's gate. All hosts served them.

**Cause.** The release names a commit that the controllers never learn of again, and a release with an unknown tip was taken to have no commit.

**Fix.** A release whose build is newer than the backup has the commits that had shipped by then and still stand on the branch.

**Cost.** That is an inference. It is wrong if the branch went back behind such a commit after the backup, and then returned to it. Of a commit that is itself newer than the backup, nothing can be known.

**Test.** `explore.TestWhereCallsLiveWhatEveryHostServes`
