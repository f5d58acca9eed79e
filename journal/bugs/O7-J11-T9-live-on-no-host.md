# O7 = J11 = T9. `where` called a commit live when no host ran it

## How it showed

After `ship --commit OLDER` or `ship PATH`, `where NEWER --wait` said "live" and "Live on 0 of 3 hosts", and exited with 0.

## Cause

"Live" meant only that the commit had shipped once.

## Fix

`state.Contents` says which commits a release has, and `where` and the forge ask it of each stage's stable release. A commit that has been
replaced is `held`, and goes out again with the next. It is not queued again, which would undo the operator's ship. `status` says that
the stable build lacks the newest commit. A build that was shipped by its id or from a folder has the commits of one with the same bytes, or none.

## Cost

After a ship by hand, the forge is sent a new status for each commit that the build lacks, and another when it is live again.

## Tests

`rollout.TestACommitIsLiveOnlyWhileTheStableReleaseHasIt`.

## Attacked

Held in random histories, which now also force-push (back to dropped commits too), freeze, approve by build and lose git. They include ships by hand with stages, and check every answer of "live".
