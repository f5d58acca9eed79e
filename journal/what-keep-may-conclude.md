# What `keep` may conclude

## The problem

Ten finds on real processes had one cause: CR13, OT1 to OT5, and OT7 to OT10. `keep` tried to prove that nothing had been lost. It discarded a goal whose epoch the record knew, trusted a run that had not changed, and let the leader keep unasked.
But a second freeze, a longer drain and a waiver change no goal, and a relay can have its goal from the very log that is in doubt.

## The options

| Option | Why, or why not |
|---|---|
| A counter of orders in the goal | Not built. Each order would send 120,000 hosts a goal, and the counter would show only that something was lost. Goals of 0.5.0 lack it. |
| Relays pass on their hosts' highest epoch, and the leader still keeps by itself | Not built. It mends CR13, and the next hole is a host that is off. |
| Conclude nothing from an absence | Chosen. |

## The rule

- The leader never keeps.
- What the last goal shows as frozen stays so until a person ends it, and drains lose their time limits.
- A service with `run.once` waits for `resolve`, also after a deletion.
- `keep` starts no rollback, and takes readers before their data.
- `--recorded` and `--build` pass the checks of the ordinary orders, and take no secret back.

Two conclusions remain. A rollout goes on after an `overrule` if the order brings a goal that is no newer than the record. And a run that is still open in both needs no second question, since `resolve` is refused while one runs, and changes the goal afterwards.

## What was not done

`--recorded` and `--build` were to become a plain `keep` followed by an ordinary order. They still move hosts in one step. `rollback --to` would bar the newer builds, and `ship` would add waves and could not bring the recorded settings back, so either would have changed what the flags do.
They call the same checks instead: `CheckStep` for a build, and `CheckCanStartAfter`, which was taken out of the rollback for this.

## A wrong guess

For OT3 it seemed enough to give a returning host its order back. The test of the state passed, and the script did not: the leader had ended the drain while the host was off the record.

## The cost

After an `overrule` or a restore from a log, hosts get no goal until somebody runs `keep`, and a running rollout waits past its deadline. Three scenarios of `test/check/fleet` now give that order.
