# N4. After a restore, no sound build succeeded in `chaos`

## How it showed

With seed 8816, every build of `cache` failed after the healing, with "the secret is wrong".

## Cause

The lab was wrong. Its operator set a wrong secret with `--hold`, and replaced it 0.3 s after a backup had been taken. The restore rightly brought back the state of that backup, with the wrong
secret waiting for the next build. The operator believed it mended.

## Fix

In a run that may have had a restore, the operator ends by replacing the settings and the secret if either has ever been bad.

## Cost

None.

## Tests

`chaos --mixed --chores all`. No seed repeats the timing.

## Attacked

Somebody else read the change. It only gives more orders before the last commit, and only with restores. The demands on that commit and the checks of the record are as they were.
