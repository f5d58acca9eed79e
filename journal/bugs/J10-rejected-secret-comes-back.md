# J10. A rejected secret came back if its variable was removed and added again

## How it showed

Hosts got the rejected version, though nobody had set it again.

## Cause

A secret that was new to the settings got its newest version, rejected or not.

## Fix

It gets the version of the newest good release that has another. If there is none, `apply` refuses the file until the secret has been set again.

## Cost

`apply` has one more reason to refuse a file.

## Tests

`state.TestARejectedSecretStaysOutWhenItsVariableComesBack`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
