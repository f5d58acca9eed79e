# TR150. A build that leaves commits out shipped by its id

**Found by** a tester (a model), as a lead from a simulation. It was then shown on real processes.

**How it showed.** A commit was held, and the next was built without it. The builder stopped between its upload and its report. `ship --build` took that build to every host, although no commit in the repository had its source. After the report the same order is refused.

**Cause.** `offTheBranch` looked only at builders' results. It passed over an upload, a probe and the round of a trial. Only the first of those was shown on real processes.

**Fix.** It asks for the same trees as the check of holds does. That a commit as it is gave the same bytes still takes a result, since an upload may be for a round of that commit's trial.

**What is left** is TR151. A build whose builder has not reported is known only while it is its commit's latest upload, and a probe's not at all. After that it looks like one that was made by hand. To mend that, the build itself would have to record its tree. That was not tried.

**Cost.** None.

**Test.** `state.TestABuildThatLeavesACommitOutIsNotShippedByItsID`, and the script in test/regressions.
