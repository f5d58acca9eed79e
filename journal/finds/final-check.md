# Finds of the checks' first runs at 857423b8

Run each script as root: `python3 SCRIPT PATH/TO/fleetwave`. It exits with 1 if the fault shows. With `CONTROL=1` it leaves its trigger out, and exits with 0.

## GE22: a hold between a restore and `keep` is confirmed, and the commit ships

**Breaks** D105 and the manual's "an operator's hold lasts until the commit is freed or reverted": held code reaches every host.

**How it shows.** A commit ships after a backup, and a `ship` by hand then replaces it. After the restore the commit looks new, so `hold` is confirmed. After `keep` and a thaw,
the next train brings it to all hosts, and `where` no longer mentions the hold.

**Cause,** from the trace and not from the code: `keep` records the lost success, and so marks the commit as shipped, which ends its hold although no host runs it.
Either `hold` should be refused until `keep`, or `keep` should leave the hold.

**Found by** `fleetwave-lab explore --days --shrink --seed 4030123`, at 5efcb1ef. The script showed it there on real processes.

## GE21: a broken tip at a restore holds sound commits up until somebody merges a fix

**Breaks** P9: a sound commit is live within 30 minutes, around a bad one, and a culprit is reverted. `where` also gives a false reason.

**How it shows.** One commit ships after a backup. A sound commit is merged, and then one that does not build. After a restore and `keep --thaw`, the sound commit stays
"held: a build was rolled back, or the branch rewritten", although neither happened. The broken one is neither left out nor reverted: "it may be the fix for a build that was rolled back".
The manual tells of this floor only for a rollback and for a force push.

**Cause.** `startFloorAfterLoss` (state/loss.go) puts the floor at the head, so that the train does not go through commits that shipped after the backup. That floor also gives
the tip the guard of a possible fix, even if the last goal shows no rollback. Without a rollback the floor need only be at the commit of the release that was kept.

**Found by** `fleetwave-lab chaos --mixed --chores all --minutes 3 --hosts-per-region 2 --seed 40103`: commit 5 of `news` was first in a success 188 s after its merge, when the lab's last commit replaced the broken one.
