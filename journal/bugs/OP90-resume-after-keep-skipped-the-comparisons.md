# OP90. `resume` after `keep` skipped the comparisons

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A restore lost a running rollout's comparisons, so `keep` paused it, without saying why. The operator applied the file again, and resumed. The rollout succeeded without one comparison.

**Cause.** `keep` fixes the rollout's policy for good, and `resume` checked nothing.

**Fix.** `keep` prints the reason of the pause. `resume` is refused while the file has other comparisons than such a rollout. The manual now asks for the file before `keep`.
To give the rollout the file's comparisons at `resume` was rejected: its bake may be over by then, and nothing on record shows that they are the lost ones.

**Cost.** An operator who applies the file after `keep` must abort the rollout, and ship again. One who resumes before applying it still gets no comparison, as the reason of the pause says.

**Test.** `TestARolloutIsNotResumedWithoutTheComparisonsThatCameBackAfterKeep` in internal/control/state, and the tester's script.
