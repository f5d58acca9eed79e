# A shipment has an id

**The problem.** `rollback --each` must undo what was last shipped to a family, and nothing recorded that. The command took rollouts with the same
starting time for one shipment. That was wrong with stages (CL1), after a repeat (CL2), after a change of readers (CT14) and after a restore (OU5).

**The rule.** A release of a family's member names the shipment that brought its build. A release that keeps its build keeps its shipment.
The controllers number a family's shipments, and `GetFamily` says what a rollback of the last would undo in each member.

These options were compared on the seven histories that are now in `TestARollbackOfAFamilyUndoesItsLastShipmentAndNoMore`. Only the last was built.

| Option | Where it goes wrong |
|---|---|
| An id from the order's key | A job that is run again without its key, after some shards were refused, makes two shipments. Only the second goes back. |
| An id from the files | Ship A, then B, then A again, where one shard is the same in both. That shard still has the id of A, and would go back to what it had before the first A. |
| Refuse if a shard that is left alone has the target's files | That is the ordinary shipment in which some shards are unchanged. |
| An id from the key, and a digest of the files that continues only the family's last shipment | None of the seven. |

**Which is the last?** The fleet's clock goes back in a restore, and `keep` takes services in its own order, so times cannot say. The number can, since goals carry it.
A shipment that has changed no build gets no number, so it cannot hide the one before.

**Cost.** Each order for a member looks at the last shipment of every member, which is at most 2,000.

**Limits.** A shipment from git is one commit. If the members' trains take different commits of one batch, each commit is a shipment, and the last is the one that departed last.
A shipment that was both made and rolled back after a backup is unknown after a restore, so a repeat of that rollback goes further back.
Releases of version 0.5.0 have no shipment, so `ShipmentOf` still goes by the starting time of the first stage's rollout for them, and never takes two zeros for equal.
