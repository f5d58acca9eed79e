# A goal is a list of assignments

**Problem.** A goal had one candidate, one set of wave hosts and a flag for the last wave, so hosts and relays knew about
waves. Which permits a command had to outwait was written by hand in four functions, with a case for each kind of command.
Canaries and limits on how many hosts switch at once would each have added cases to all four, and a missing case lets a
host start a build after its rollback.

**Design.** A goal lists assignments: a set of hosts, a release, a fallback, and builds that only those hosts fetch. A host
follows the first one that includes it, or else runs the stable release. Waves are one policy that produces assignments
(`state/goal.go`). Everything else is derived by comparing two goals (`fleet/change.go`):

- *What to outwait.* The leader applies the command to a copy of the service. A release is revoked if some host loses it or
  keeps it only as a fallback, or if its permits may no longer be extended. The command lists what the leader waited for,
  and the state machine repeats the dry run and rejects the command if that was not enough.
- *Who is sent the goal.* If only assignments changed, a relay sends the goal only to hosts whose own assignment differs.
- *Which permits survive.* Each assignment belongs to a group, and a permit covers one release in one group. It carries the
  epoch at which that group last changed, so changes to other groups neither void it nor wait for it. Waves and the stable
  release share the group "", and each group of canaries has its own.

The API still shows a goal in terms of waves, through `GoalView`.

**Options that were rejected on paper.**

- *Permits by release alone*, as before. Giving one canary a candidate demotes the stable release there, which would hold
  back the whole fleet's permits for that release for two to five seconds, ten times a minute.
- *Permits by assignment.* A success moves every host from the rollout's assignment to the default one. It would either wait
  for permits that do no harm, or have to carry them over.
- *A permit that is good for every goal since its release was last revoked.* A relay could then pair a fresh permit with a
  goal from before a withdrawal, and a new host would take that goal's stable build for its last good one.

**What it costs.** The dry run copies the service's record, except for old rollouts and shipped commits, on every
step of the leader while a command waits. With tens of thousands of queued commits that may be noticeable; it has not been measured. The frequent
commands of builders and stores skip it (`state.Bookkeeping`). That list is still written by hand, but a kind of command
that is left off it is only slower.

**A wrong guess.** The first version found one host's assignment by dividing all 16 million possible host numbers among the
assignments, on the assumption that ranges in a roaring bitmap are free. They take 257 allocations, and the leader's tests,
which look up every host at every step, ran for 529 s on a busy machine. `Assign` now tests the assignments one by one, and the
last share of a partition lists the hosts that it lacks.
The first dry run also copied the 2,000 shipped commits, which made the state machine's tests take over a minute.

**Removed on the way.** The leader used to write into a rollback whether it also withdrew the stable release and the
settings, so that entries from older controllers kept their meaning. The state machine now works that out. Commit e76695f
still has the old fields, and a log written by it cannot be replayed by this version.
