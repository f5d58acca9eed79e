# What the models taught

Two protocols are also written as models for the spin model checker: the [boot guard](boot-guard.md), whose entry
explains fences and witnesses, and the [permits](permits-without-a-halt.md).

`model/guard.pml` and `model/permit.pml` were written after the code, from the rules. `go test ./model` has spin search
them, and refute 21 flawed variants: 8 s on six cores. `-tags long` adds the last two rows, and one more flaw.

| Model | Bounds | States |
|---|---|---|
| permits | 2 leaders, 2 asks | 82,374 |
| guard | 3 controllers, 3 campaigns, one disk lost twice | 396,679 |
| guard | 3 controllers, 2 campaigns, 2 stores, one disk and one store lost | 178,394 |
| guard | 5 controllers, 2 campaigns by 2 of them, one disk lost | 739,468 |
| guard | 3 controllers, 3 campaigns, 2 stores, one disk lost twice, one store lost | 6,796,967 |
| guard | 5 controllers, 4 campaigns by 2 of them, no stores (165 s) | 27,091,763 |

**It found a bug in the code.** A controller that the stores vouch for fenced its peer and read the stores again in one
round. Spin's 20 steps: the store is read; it loses its disk, and the fence with it; the old leader is confirmed by the
peer, whose fence has not yet arrived; the old leader renews the store with an entry that counts the forgotten
acknowledgement; and that entry is shown, and lost. Neither the schedules nor 100 random runs had found it. Now the
order is strict: stores, peers, stores. The old order is kept as the flaw `REREADS_WHILE_FENCING_PEERS`.

**My first invariant was wrong.** It said that no leader lacks an earlier committed entry. Spin answered with figure 8 of
the Raft paper: an inherited entry is committed in the term that commits it, not in its own. That is the reason why
no entry counts as durable until the term's own first entry (its barrier) does.

**Two doubts were settled.** Skipping the fence when every peer answers holds. And the rule that a pre-vote raises the
voter's term is needed: without it (`PREVOTE_KEEPS_TERM`) five controllers elect two leaders in one term. I could check
that only at the larger bounds.

**The permits hold without logging "grant no more"**, on two conditions that are easy to miss. A new leader must assume
that grants are outstanding. And a leader that has proposed a rollback must not grant again while that proposal's fate is
open (`GRANTS_WHILE_IN_DOUBT`). The majority must also be confirmed after the ask arrives, not merely before the grant.

Not modelled: changes of the voters or of the member list, snapshots, an old disk other than an empty one, two damaged
controllers, and whether anything ever makes progress. Three leaders and three asks did not finish in 40 s.
