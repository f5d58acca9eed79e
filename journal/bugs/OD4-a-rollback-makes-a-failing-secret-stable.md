# OD4: a rollback of code made a failing secret stable

**Found by** a tester (a model), on real processes.

**How it showed.** A wrong secret was rolling out in a single wave when an operator rolled the code back. The value became stable without a verdict, and no host could start the earlier build.

**Cause.** The fix of TK13 kept every secret that was in its last wave, even if that was also the first, and no program had started with it.

**Fix.** The leader notes in the rollback whether any host is healthy on the running rollout's release. If none is, and the only wave has not begun to bake, hosts go back with the old value. The secret then goes out again by itself, and is judged.

To treat every single wave before its bake as untried would have needed no new field. But one dead host would then send all the others back to a password that may have been revoked, which is TK13.

**Cost.** One field in the command. A sound secret that no host is healthy with yet arrives one rollout later. That also happens if a new leader has had no reports yet. One healthy host is enough to keep the value.

**Test.** `state.TestARollbackOfCodeDoesNotMakeAnUntriedSecretStableInASingleWave`, and the scripts OD4 and TK13 for the leader's part.
