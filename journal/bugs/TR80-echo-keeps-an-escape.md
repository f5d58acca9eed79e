# TR80. `echo` no longer expands an escape that reaches it indirectly

Found by a tester (a model), in "gate-fixes".

## How it showed

`export T="a\nb"; echo "$T"` shipped a backslash.

## Cause

CN136's fix looked only at `echo` and plain assignments.

## Fix

Any escape in the script counts, unless bash or a command such as `printf` expands it.

## Cost

More scripts keep the old `echo`.

## Test

`TestSoundScriptsDoWhatTheyDid` in internal/support/script.
