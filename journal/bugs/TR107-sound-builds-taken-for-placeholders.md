# TR107. Sound builds were taken for ones with placeholders

Found by a tester (a model), who read the fixes of CN74 and CN159.

## How it showed

`mkdir -p out/var/data` failed a build beside an unused submodule `data`. So did fetching a file of Git LFS with curl, and stripping it in place.

## Cause

Any folder with the submodule's name counted, and any file without the pointer's hash.

## Fix

A single name counts only at the top of the output, or beside a `.gitmodules`. A file counts only up to 16 KB. Within those bounds a sound build is still refused.

## Test

`TestAPlaceholderNeverShipsInPlaceOfItsFiles` in internal/builder.

## Why the rest stays

`mkdir out/data` and `git archive HEAD data | tar -x -C out` give the same output, and neither opens the submodule. Only the second lacks files that hosts need. To refuse both is the safe side.
The refusal used to say that the build had read the submodule. It now names the folder, and the remedy of putting a file in it. `knownbugs/run TR107` shows both forms.
