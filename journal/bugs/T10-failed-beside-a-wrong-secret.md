# T10. `where --wait` exited with 3 for a sound commit that then shipped by itself

## How it showed

Somebody set a wrong secret, and somebody else merged. The commit was `failed` until the secret had been rejected.

## Cause

Canaries run a commit under the waiting changes, and `where` did not ask whether those had yet to have their own rollout.

## Fix

Such a commit is `held` while any change is due or rolling out.

## Cost

A bad commit that no trial can convict is called `failed` only once those changes have had their rollout.

## Tests

`rollout.TestACommitHasNotFailedWhileTheSettingsThatItRanUnderAreUntried`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
