# CL9: on GitLab, a tryout's status made a pipeline of `main`

**Found by** a tester (a model).

**How it showed.** The newest pipeline of `main` was a failed one of unmerged code, and the merge request never got the status.

**Cause.** Every status was sent with the service's branch as its ref.

**Fix.** A tryout's status has the ref that was tried. To send none would do for a branch, but GitLab answers 404 if no ref has the commit, and that makes the reporter rest the whole site. No real GitLab was run.

**Cost.** None.

**Test.** `TestOnGitLabATryoutsStatusIsInThePipelineOfItsRef`, and the script.
