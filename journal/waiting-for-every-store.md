# Controllers that have rebooted wait for every store

**The problem.** [Waiting for one store](waiting-for-a-store.md) lost a decision which that store had missed (M44). Testers then found four more ways to lose a confirmed rollback with old disks:
CR9 and CR10 went round the wait, and in CR12 and CR14 the loss was never noticed. The check for old disks stood in four places of `decideBoot`, each with its own exceptions.

**The rule.** One mark makes a decision durable, so only all stores together are sure to have seen the last one. If several voters cannot vouch for their disks, and they and the absent voters are a majority, a rebooted controller waits until every store has answered.
If a store has lost its mark and a voter is absent, it also waits for that voter. `whyDisksMayBeOld` says this once, after any way of vouching.

**Options for CR10.**

| Option | Result |
|---|---|
| Believe only a leader that answers itself, and confirms its term. | It needs a new field, and a round trip inside each probe. It was not built. |
| Do not ask for a leader at all. | Chosen. A true leader has a sound majority, so the wait cannot apply unless this controller is cut off from one of them. It then waits for the stores, while the fleet has its leader. |

**Options for noticing a loss.** The leader used to believe a relay's unsigned epoch, but only after a start that some store had not checked.

| Option | Result |
|---|---|
| Set that flag for every way of starting, and keep it in the log. | All stores now check every such start, so it would never be set. Yet the stores miss a decision that was made while they were down. |
| Always believe the epoch. | A stolen relay could freeze every service, at any time. |
| Have the leader fetch the signed goal. | It fails where controllers cannot call relays. |
| Have the relay show its signed goal when it is sent an older one. | Chosen. It needs no flag, and cannot be forged. A stolen relay can no longer force a `keep`, which it could once after each such start. |

**Terms.** After such a start each controller skips 1 to 1,000 terms. An era has a million, so some hundreds of power cuts begin a new one, which is then treated like a start on the stores' word. Two starts from one copy still share a term about once in some hundred tries.
A jump to a new era would make that far rarer, but would report lost entries after every power cut, and could end running rollouts.

**What it costs.** After a power cut, one dead store that has not been retired leaves the fleet without a leader until an `overrule`. With all stores up, the start needs no further round trip. A relay of 0.5.0 shows no goal, so it cannot make a leader notice a loss until it is upgraded.

**The model.** `reboot.pml` now allows a loss only if no listed store and no running controller has the decision. It refutes `ONE_MARK_IS_ENOUGH` (M44), `BELIEVES_A_FOLLOWER` (CR10) and `EVERY_PEER_IS_ENOUGH`, which is what the absent learner of CR9 amounted to.
It has no terms and no relays, so CR12 and CR14 appear in it only through M44, which both need.

**Tests that changed.** Four tests and one script demanded a leader once one store was up. Each now demands the same outcome once both are. `TestAStoreThatReturnsShowsThatMostDisksWereOld` has the store return with an old disk first, since the controllers would otherwise wait for it.
`TestALeaderNoticesARelayWithANewerGoal` tested the unsigned epoch, and `old-disks-and-a-newer-goal.txtar` replaces it on real processes.
