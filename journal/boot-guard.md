# The boot guard and the witnesses

The *boot guard* keeps a restarted controller out of Raft until it knows that its disk has not gone back in time. Its
*floor* is the log position that it must reach before it may vote. A *fence* raises its peers' term, which voids any
promise that it has forgotten. A *mark* is a log position that the leader records in the stores, so that they can act as
witnesses. A *bare majority* is a majority with no controller to spare.

Raft trusts a disk. A controller that comes back with an old one can help elect a leader that lacks a confirmed write.
The first design had a guard for this (stay mute, ask a majority of the others, fence their term, keep a floor), and an
untested idea for a bare majority: a mark in the stores. This is what became of both.

## Mute means not running

The first design ran Raft behind a transport that refused everything. That leaves many entry points to watch (the heartbeat
fast path, `TimeoutNow`, snapshots), and a single voter elects itself without using the transport at all. Now Raft is
not started until the guard has decided. What is left to guard is the floor: votes in, votes out, and the first write of a
leader. The last is for a disk so old that it names this controller as the only voter.

## No fence when everybody answers

A fence costs an election at each restart. It is there for promises made to somebody who did not answer. If every peer
answers there is nobody like that: whoever holds a promise has a term and a log at least as high. So three healthy
controllers restart one by one with no election (`TestARestartAmongAllPeersDisturbsNobody`).

With five and one down, the fence is still needed, and costs one election. Handing the lead straight back would be
quicker, but skips the pre-vote (see below). It is not done.

## Forgotten votes

A fence of "highest term heard, plus one" is not enough by itself. A candidate that nobody probed can be several terms
ahead, and hold a forgotten vote there. Options: make terms unique to a candidate; wait at boot until every election in
flight has timed out, which needs a clock; or make a voter take on the candidate's term when it grants a pre-vote. The
last is three lines. A vote in term T then implies that a majority has reached T-1, and so the fence reaches T.

## The stores know nothing of terms, so the term leaps

A bare majority cannot know how high the absent controller's term is. Two leaders in one term would break log matching
silently. The first design fenced the stores with a counter, which stops late marks but not that. Instead the term leaps
to the next million, and that term is the fence. The leap is written to every store before any controller uses it.

The leap paid for itself twice more. A term may have lost entries exactly if it is in a later million than the last
command in its log: no flag is passed or stored, and it survives any restart. And a restore is one more leap, which
outranks every surviving log and mark, so nothing has to be erased.

## Smaller rules

- Marks are signed by a controller. Otherwise a stolen store could name a mark that no log reaches, and stop every restart.
- An empty store takes a mark only with its nonce, after the leader has been confirmed. Otherwise a deposed leader's
  mark would pass for everything there is to know.
- A leader counts a store only once a majority has a member list that names it. Member lists ride on every connection between
  controllers and stores. A mark lists the stores that counted, so retiring one does not hide its last mark.
- The marks are read after a power cut even when enough peers answer. That saves the case of two old disks of five,
  which peers alone lose.
- A floor can be an entry that only a dead leader had. After 4 s below its floor with no leader, a controller asks again.
- A lost entry may have been applied on the controller that was away. Raft overwrites the entry and keeps the state. We
  compare first, and rebuild the state from the snapshot, or from nothing.

## What reading hashicorp/raft 1.7.3 turned up

These come from reading its code. Only the first was seen to happen. `reconcile.go`, `transport.go` and `disk.go` work
round them.

- A leader whose loop is stuck in a write keeps sending, so nobody replaces it.
- It panics if the term cannot be written. We repeat the write, and stand aside meanwhile.
- After a snapshot, a repeated append that starts at the snapshot's last entry is refused for ever.
- A follower commits up to the end of its own log, not the end of what it has compared.
- By default it keeps its old log under an installed snapshot. If told to drop the log, a late snapshot drops
  acknowledged entries.
- A leader cut off with its own removal in its log alone neither campaigns nor votes. So a leader steps down, and its
  successor removes it.
- Bolt has no checksums on data. We add one to each entry. A snapshot's list of voters still has none.

## Evidence

`go test ./internal/control/consensus` runs the real nodes in virtual time: 17 schedules, and 12 pairs of a schedule and
a flawed guard (none, no fence, no marks) that must lose a write. Raft's timers are random, so a seed fixes the faults
and not the run.

`CONSENSUS_SEEDS=1000 go test -v -run RandomFaultsLose ./internal/control/consensus` finished 956 seeds in the 8 minutes
that it was given, on two cores: 183,323 writes shown in 6,536 terms, none lost, and no stale read. With the guard
removed, the first seed caught it.

`bin/fleetwave-lab run scenarios/controller-disks.yaml` is the same on real processes, 300 ms apart. In its last step one
controller is dead and the other two lose power, one of them with a damaged log. They had a leader again 7.5 s after
starting, with nothing lost.

One alarm was the simulated disk's own fault: when it was both hung and full, it made a write and reported it failed.

## A member list counts once it is saved

"A majority has a member list that names the store" was first taken from the version that each controller had in force. But a list takes effect even if
it cannot be saved, so that a full disk keeps no stolen key alive. A follower with such a list did not ask the new store after a restart, and a decision
that only that store had marked was lost in 10 runs of 10, in virtual time.

Acknowledging only the saved version in the existing field would have had the whole list sent with every message while the disk stayed full. So replies
carry both versions, the leader holds itself to the same rule, and a failed save is tried again each second. The cost: a bare majority of which one
cannot write its identity folder confirms nothing, and says why.
