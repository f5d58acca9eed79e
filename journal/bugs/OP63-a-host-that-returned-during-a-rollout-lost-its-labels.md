# OP63. A host that returned during a rollout lost its labels after a restore

**Found by** a tester (a model), in "operations-4".

**How it showed.** The host had been labelled out of one service's first stage and into another service. It returned after `keep`, got the backup's labels for good, and stopped that service.

**Cause.** No host may leave a stage while a rollout counts it, and labels from a certificate were excused only until `keep`. The renewal that followed the refusal overwrote their only copy.

**Fix.** Such labels are always taken. The refusal protected nothing, since it left the host in that stage too. To refuse the renewal instead would have kept the labels, but stopped the other service until the rollout had ended.

**What is left.** The rollout that already counts the host still reaches it, as one of the first stage.

**Cost.** None.

**Test.** `TestAHostThatReturnsDuringARolloutKeepsItsLostLabels`.
