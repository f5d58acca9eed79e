# Only a fast-forward is followed unasked

## The problem

A git replica that is behind gives the same answers as a force push. [The earlier rule](stale-tips.md) told them apart by time: an earlier tip counted after 30 s. Each patch of that rule moved the harm.

- A replica that lagged for 40 s had a sound commit dropped. When it caught up, the commit was not believed, because it had been dropped (CN203).
- A dropped commit came back if a replica showed it under a commit that no builder had seen (K9). Only the tip had been compared with the dropped ones.

## The rule

A builder follows a tip that contains the head and adds no dropped commit. It reports any other, and the train stops. The wait ends when a builder sees the head at the tip again, when the branch moves on from the head, or by
`fleetwave accept`, which names the tip. The timer, the search for live commits and the search for the head's id in subjects are gone.

## Options

| Question | Chosen | Why not the other |
|---|---|---|
| Is a tip with a commit that nobody has seen believed at once? | No | That was the old rule. A replica can have such a commit: one that was pushed and removed between two polls. |
| What can the order name? | Any of the last 50 tips that builders have reported in this wait | Only the newest: on a busy branch the command in `status` is stale before it is typed. Any id at all: a typo would be confirmed, and nothing would happen. |
| How far does the order reach? | To the named commit. The next poll judges what came after. | To the present tip: a second force push would ride on the order for the first. |
| Does an order outlast its wait? | No | An order for a replica's tip, given just after the branch had returned, would drop commits at the next lag. |
| Who enforces it? | The builder | Only it knows what contains what. The controllers could refuse a rewrite that lacks an order, but a builder of 0.4.0 takes a refusal for an error, and would never report the tip that the order needs. |
| One builder sees the head, and another does not | The train goes on | To stop while any builder disagrees lets one slow mirror stop all shipping. The doubter reports its tip again once nobody has seen the head for two polls and 5 s. |

The order stays in force through a report that takes several batches. Otherwise the second batch, which may have dropped commits, would need another.

## What it costs, and what is left

Each force push costs one command, and so does each return of a dropped commit. A rollout that is under way opens no further wave meanwhile, even if the rewrite spared its commit, and may reach its deadline.
A commit that is pushed and removed between two polls still ships if a replica then shows it as a fast-forward. A builder of 0.4.0 keeps its timer until it is upgraded.
