# Permits are held back in memory, and are never given back

A *permit* is the leader's short-lived, signed confirmation that a host's goal is still current. A relay batches its
hosts' requests (*asks*) under one Merkle root, and the leader's answer is a *grant*.

**Problem.** A goal can arrive late, so a host may activate a release only with a permit, and the goal may change only
when the permits for what it takes away have expired. The design had three steps: commit "grant no more", wait until the
permits have run out or come back, commit the change.

**The first commit is not needed.** What it protects against is a successor that grants while the change is pending. But
a successor grants only after its barrier, when the change has either been applied or is gone for good, and it assumes
that permits are out from the moment its term began. So the leader just stops granting, in memory, and keeps that up
until the command has been applied. That saves an entry and a round trip in every wave. The replicated state still
checks that the goal whose permits were drained is the current one. The model in `model/` checks this version.

The cost: an operator's rollback is not durable during the two seconds that it waits. The operator has had no answer by
then, and the client repeats the order with the same key. A verdict is simply reached again, since hosts keep reporting
that they failed.

**Permits do not come back.** Only the relay knows which hosts are behind a Merkle root, so only the relay could say that
they have all finished. A stolen relay would then be able to say so falsely, and let a host start a build after its
rollback, which P11 forbids. So a rollback just after a grant waits 2.04 s.

**Permits name a release.** Opening a wave takes the *stable* release from some hosts, and nobody has been asking for
that. So waves do not wait, though the last wave's hosts were given permits for the candidate a moment ago. Permits now
also name a group of hosts: see [assignments](assignments.md).
