# CN154. A failing job shipped if the script ended with `exit`

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `exit 0` and `exec` passed over the check at the script's end.

**Cause.** Only the jobs of subshells left a file.

**Fix.** That check now comes before those too. And every job has a file until it is waited for or killed. The file alone failed the sound commit as well.

**Cost.** A script that ends by `exit $status` must wait for its jobs, or kill them, even if they have succeeded.

**Test.** `TestAFailureDoesNotChooseTheBranchThatPassesACheck` in internal/support/script.
