# J8. A corrected file was rejected, untried, with the file that it corrected

## How it showed

A file changed two variables, one with a typo. The corrected file, applied just before the verdict, never rolled out.

## Cause

A later file was rejected if it kept any one of the differences.

## Fix

After a verdict, it is rejected only if it keeps all of them. An operator's rollback still rejects it for any one, since no check may see that fault.

## Cost

One more failed first wave, if the correction misses the fault.

## Tests

`state.TestAVerdictTakesALaterFileOnlyIfThatHasAllThatFailed`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
