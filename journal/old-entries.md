# Old entries, new rules

**The problem.** The fixes to version 0.1.0 change what some commands do. A key that comes back with another order used to get the first answer,
and is now rejected. A rollout that ran out of time used to reject its settings, and now does not. A controller replays its log at each start, and an
upgraded follower goes on applying an old leader's entries. By the new rules such an entry could give another result than the one that was shown. Every
later entry would then meet another state, and an ending could change, or two controllers could disagree in silence.

| Option | Why not |
|---|---|
| A test of the version inside each changed rule | Dozens of branches that keep each bug alive beside its fix, and one that is forgotten diverges in silence. |
| Have the old version write a snapshot before it stops | Version 0.1.0 has been released, and cannot be told to. It would not help a follower either. |
| Upgrade by backup and restore | It breaks the promise that machines can be upgraded one at a time. |
| **Keep the old rules whole, and apart** | Chosen. It is 7,000 lines that nobody need read or change, and the present rules have no branch for them. |

**The decision.** A leader writes the version of its rules into every entry. Entries with none go to package `legacy`. At the first that has one,
the state passes to the present rules as a snapshot, at the same position on every controller. So the new rules need only be able to read 0.1.0's snapshot.
Version 0.1.0 already stops at a field that it does not know, so it cannot apply a new entry by its own rules.

**What it costs.** Controllers of 0.1.0 stop once a newer one leads. If a newer one is elected while most are still old, nothing is decided until one more is upgraded.
Programs go on serving. While a newer controller follows an old leader, a host's request for secrets makes it copy the state, once for each entry at most.

**The test** replays eight logs that 0.1.0 wrote under `explore`, with restarts, and compares the result with the snapshots in which that version ended.
