# TR83. A search behind `cd dir &&` fails if it finds nothing

Found by a tester (a model), in "gate-fixes".

## How it showed

`if [ -n "$(cd dir && grep TODO f)" ]` failed a sound build.

## Cause

TR63's second fix did not look behind `&&`.

## Fix

It does, and `expr` may answer 0. A function that only greps still needs `|| true`, as the log says.

## Cost

None.

## Test

`TestSoundScriptsDoWhatTheyDid` in internal/support/script.

## Later

A call of a function whose one line only greps may now find nothing: `TestAFunctionThatOnlySearchesMayFindNothing`. In a longer function, a status of 1 may be any of its commands', and is a failure like any other.
