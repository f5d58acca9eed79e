# CT3. One cut fetch keeps a hotfix from being built

Found by a tester (a model), under faults.

## How it showed

After one broken connection, every order for a hotfix or a tryout failed with "missing blob object".

## Cause

Git unpacks a small fetch as it arrives, so the commit was stored without its files. The builder took the commit alone as proof of a finished fetch.

## Fix

A commit counts as fetched only if everything that it needs beyond the mirror's branches is there. The same test now covers submodules, and held commits that a force push has dropped. The builder asks for those again each minute, and not only once.

## Cost

One `git rev-list` in place of one `git cat-file`.

## Test

`TestACommitWhoseFetchHasBrokenOffIsFetchedAgain`.
