# TR134. A second comparison by `$build` spared a bad setting

Found by a tester (a model), in "train-fixes-3".

## How it showed

A setting failed a comparison by `$hosts` beside sound old hosts, was not rejected, and went out again.

## Cause

The fix of CN188 asked whether any comparison lacked a control.

## Fix

It asks that only of those that have failed.

## Test

`TestAQueryByBuildSparesNoSettingsThatFailBesideTheOldHosts` in internal/control/rollout.
