# Bugs

One file for each bug that independent checks found in version 0.1.0, or in a fix since: how it showed, what caused it, how it was
fixed, what that cost, and which test shows it. A file's name begins with the bug's ids. A bug that was reported twice has two.

## Suspicions about builders and commands

These were first only read in the code. Each has been tried since.

| Suspicion | What came of it |
|---|---|
| Without git's hooks, a revert or a proposal is a plain force push. | Reproduced and fixed: X-lease. |
| A force push back to a commit that was dropped and merged in again gives the next commit the wrong predecessor. | Tried after the fix of O16, which rules it out. Its test has the case. |
| Gitea's 404 for a hidden repository closes a proposal. | Reproduced against a stand-in, and fixed: X-gitea. |
| `publish`, `access apply` and `leave` exit with 1 after their order. | Fixed with O13, and then tried with failing calls. `publish --wait` still did: X-exit. |
| Submodules ship as empty folders. | Reproduced and fixed: O4. |
