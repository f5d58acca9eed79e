# CO10: A later order kept a rollback from the hosts

**Found by** a tester (a model), in "core".

**How it showed.** A bare majority without stores committed a rollback, and a `secret set` a second later. No host went back.

**Cause.** A goal that was not durable was published only while its epoch was the rollback's own.

**Fix.** While the log is stuck, the committed goal is published if this leader has yet to publish a rollback, or hosts have yet to follow one. Hosts also get their turns back under a later rollout. Publishing every committed goal was considered, and is simpler. But `model/permit.pml` refutes permits under an assignment that can be lost, so such a goal gives permits for good releases only. The rule stands at the head of `rollout/durability.go`. No model has all of it yet.

**Cost.** An order that exits with 5 may reach hosts together with a rollback, and be lost afterwards.

**Test.** `TestAChangeThatFollowsARollbackDoesNotKeepItFromTheHosts` and `TestAWaveThatIsNotDurableGetsNoPermitWithARollback`.
