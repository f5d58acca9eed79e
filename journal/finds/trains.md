# The train: holds, needs, reverts, force pushes, paths and `where`

## Leads

Read in the code, and not run.

- A rebase gives a held commit a new id, and so ends its hold without a word.
- A force push also drops a commit's trial, so `revert_after` starts again (state/commits.go:133).
- A commit with no known parent is never `in_order` (builder/watch.go:254).
- A fallback may have a commit that a force push has dropped (state/stages.go:68).
