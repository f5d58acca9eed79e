# O15. A repository with SHA-256 ids could not be followed

## How it showed

No commit was seen: "mismatched algorithms".

## Cause

Mirrors and checkouts were always made for SHA-1.

## Fix

They take their format from the length of the remote's tip, and of the commit's id. After a change to a repository of the other format, the fetch fails three
times, and the mirror is replaced.

## Cost

One more question to the remote when a mirror is made.

## Tests

`builder.TestARepositoryWithSHA256IsFollowedBuiltAndReverted`.

## Attacked

The reproduction was run again by somebody else, and it held.
It held too for a change of repository from SHA-1 to SHA-256 and back, and for a force push in between.
