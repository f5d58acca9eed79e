# CN29. A short `if` on a build's last line fails a sound commit

Found by a tester (a model), in "connectors".

## How it showed

The last line was `[ -f banner ] && cp banner out`, and the commit that removed the file was blamed.

## Cause

The line's status was the script's.

## Fix

In a build of several lines it is an `if` there too. It is still the answer of a `verify` or of a single line: `test -f out/x && out/x --check` must not begin to pass without the file.

## Cost

None.

## Test

`TestAShortIfEndsABuildWellButNotAVerification` in internal/support/script.
