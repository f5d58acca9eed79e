# GE1: `where` forgets live commits after a restore

**Found by** `fleetwave-lab explore --days`, in virtual time only.

**How it showed.** A service has stages. A commit that is merged after the backup reaches the last stage, and a force push then replaces it. After a restore and `keep`, `where` says that every older commit is at the last stage's gate. All hosts serve them.

**The cause,** from reading: that stage's release names a commit which the controllers never learn of again, and `ContentsOf` takes a release with an unknown tip to have no commit.

**Not fixed,** and no fix has been tried. The test is in `knownbugs/GE1`.
