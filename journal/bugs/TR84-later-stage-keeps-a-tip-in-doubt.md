# TR84. A later stage's dropped commit keeps a tip in doubt

Found by a tester (a model), in "gate-fixes".

## How it showed

A live commit was amended, and a later stage still ran the old one. No later force push back was believed.

## Cause

K8's fix asked the tip to contain a commit that had left the branch already.

## Fix

Such commits do not count once the first stage runs one of the branch.

## Cost

None.

## Test

`TestALaterStagesDroppedCommitKeepsNoTipInDoubt` in internal/builder.
