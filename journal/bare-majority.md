# One rule for a bare majority without stores

Seven bugs lay in what such a majority shows and publishes. The rule that mended them was in a comment, and the models had clocks, but no operator, retired store or change of members.

> People are shown only what every later leader would show. That is what is durable and, once the deadline has surely passed, the final ending of a rollout whose acceptance is durable.
> Hosts are sent what is durable, and any committed rollback.

`model/bare.pml` checks that a rollout which was seen never vanishes, that its ending never changes, and that no host is sent its candidate after its rollback was shown.
It holds in 1.3 million states with a retired store, and in 0.2 million with a change of members. Both have clocks, overrules and one restart. Ten flaws are refuted.
It commits an entry in one step, and relies on `guard.pml` for elections and on `deadline.pml` for the bounds on the time. No model has all of these at once, and none checks that a rollback does arrive.

## What it found

**A hole in the code.** One controller is down, and so are the stores. A fourth gets a vote, and the dead one loses its own. An entry is now durable on the three that are left. Then the dead one returns beside an emptied one, and the stores vouch for them.
A change waited to be durable afterwards, but nothing in the log kept the next from following a wait that had failed. Each now waits for the one before (`TestTheVotersChangeOnlyOnceTheirLastChangeIsDurable`). It was not staged on real processes.
At first it waited for the whole log, and a second reader (a model) saw that a bare majority without stores could then no longer remove its dead controller. A leader that was elected after the stores were lost [learns from the log](bugs/CO139-a-new-leader-could-not-remove-the-dead-one.md) that the last change is durable.

**Two of my invariants were wrong.** The first let a second disk be lost before the first had caught up. The second ended an overrule's excuse with its outage, although the entries of that outage can still be lost for a moment afterwards.
A controller that is removed under an overrule reopens the hole above, so the model excuses all that follows. In the product the new member list shuts that controller out, once it is saved.

## What the rule cannot give

| Wish | One history | The other | The flaw that spin refutes |
|---|---|---|---|
| Show the ending of a rollout whose acceptance is not durable. | The disks stay whole, and the ending is due. | One is lost just afterwards, and the next majority has never heard of the rollout. | `SHOWS_WITHOUT_A_DURABLE_ACCEPTANCE` |
| Confirm a rollback (F4). | The disks stay whole. | One is lost, and the next majority lets the rollout succeed. | `CONFIRMS_A_COMMITTED_ROLLBACK` |
| End on time after everything has rebooted (N1). | The wall clock is right. | It is fast, and a successor knows better. | `TRUSTS_A_FAST_WALL_CLOCK` |
| Keep a rollout through that (F9). | The wall clock is right. | It is slow, and the rollback was shown. | `TRUSTS_A_SLOW_WALL_CLOCK` |

In the first row the leader is the same in both until after it has answered. Nobody was told that such a rollout was accepted, and no host gets a permit for it.
