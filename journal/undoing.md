# Undoing: what a rollback takes back, and how a bar is lifted

## The problem

People who tried Fleetwave from outside found that `rollback` did not do what they meant. Typed just after an automatic
rollback, it withdrew the good build. Typed while an empty commit was shipping the bad bytes again, it ended that
rollout and left the bytes. It took back a release but not its settings, which the next commit brought in again. And a
typing mistake in the service file barred sound bytes for ever. Each is now a script in `cmd/fleetwave/testdata`, which
failed before. Nothing here was chosen by measurement.

## Which rollout is meant

An order that names no rollout is about the newest. The leader already wrote the running rollout's id into the order,
and now writes that of a rolled-back one too, so the replicated state refuses and prints the command that goes further
back. A time limit on the refusal was considered and dropped: whoever types a minute after it ends makes the same
mistake, and naming a rollout costs one more command. Several withdrawals in a row still need no names, because scripts
do that.

A rollout whose release is the stable one changes nothing on any host, so an order to undo it can only be about the stable
release. It ends the one and withdraws the other in one entry.

## Settings

| Option | Why not, or why |
|---|---|
| Write the old settings back into the service | The service would no longer be what an admin applied, and a second rollback would need the same again. |
| Stop the train until an admin decides | Sound commits would wait for a person. |
| Number the revisions, and mark the newest as withdrawn | Chosen. While it is marked, rollouts take the stable release's settings, however far back that goes. |

The first version withdrew a revision only if it was exactly the rolled-back release's. Then one unrelated `apply` before the
rollback carried the bad variable back in. Now a revision is withdrawn if it keeps any key that the release changed.

A verdict withdraws settings only if the bytes were the stable ones. With new bytes either may be at fault, and a commit often
needs the variable that was applied for it: without that, its fix would fail too, and be barred.

## Lifting a bar

A bar records the revision under which it was set, so `apply` can name the suspects. Lifting changes no goal. The build
stays on the goal's list of withdrawn ones, which cut-off hosts go by, until a new rollout of it has succeeded.

## Old entries keep their meaning

A controller reads its log again after an upgrade ([upgrades](upgrades.md)). Had the replicated state worked out the
wider rollback for itself, an old entry would have given a new goal under an old epoch. So the leader writes what else
is taken back, and which bars `--retry` lifts, into the entry. An older follower stops at such an entry and asks to be
upgraded. (Those fields have [since been removed](assignments.md).)

## The rollback deadline

The replicated state keeps, for each rollback, the hosts that had been told to run the release and when they are due
back. The leader strikes them off as they report health on their goal. Calling every troubled host late would have
needed no state, but would have named dead hosts that were never in the wave, and hosts that failed long after they were
back.
