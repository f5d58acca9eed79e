# T18. Held settings were tried on the old build, and rejected

## How it showed

After `apply --hold`, a commit that left the build's bytes as they were took the settings along. They failed, and the commit that needed them
shipped without them.

## Cause

Every rollout of a commit got every waiting change.

## Fix

The train leaves held changes behind when its build is the stable one. `ship` of that build still takes them, since that is how an operator lets
them go. Canaries still try such a commit under the held settings, so it may wait for the next commit, but nothing is rejected or blamed.

## Cost

None.

## Tests

`rollout.TestHeldSettingsWaitForOtherBytes`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
