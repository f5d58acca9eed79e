# O13. `controllers promote --replacing` said "refused" after it had given the vote

## How it showed

With a mistyped old name it exited with 4, and the new controller voted. `promote c4 --replacing c4` removed c4.

## Cause

The command gives two orders, and reported only the second.

## Fix

The names are checked first. If the removal is refused all the same, the command says that the vote was given, and exits with 5, since 1 and 4 both promise that nothing
happened. For the same reason `publish` and `access apply` now succeed if only the question after their order fails, and `leave` exits with 4 or 5. Those three were
found by reading, and have no test.

## Cost

One more call.

## Tests

The script `controllers`.

## Attacked

The reproduction was run again. `publish --wait` could still exit with 1 after its order: see X-exit.
