# TR81. A grep in the middle is taken for the answer

Found by a tester (a model), in "gate-fixes".

## How it showed

`if ! cat a | grep x | cmp -s - f` failed a sound build.

## Cause

CN132's fix preferred a grep to any later reader.

## Fix

That special case is deleted.

## Cost

None.

## Test

`TestSoundScriptsDoWhatTheyDid` in internal/support/script.
