# The controller is two pure packages and a thin shell

The *replicated state* (at first called the ledger) holds what has been decided. The *leader* works out what to decide
next. This entry explains why they are separate.

**Problem.** The controller must keep P1, P5 and P6 across failovers, and the simulator must be able to run its real
decisions. Nomad's deployment watcher shows what happens when timers, decisions and writes share a loop.

**Options.**

1. One state machine that also holds the hosts' health. Every report would go through the log: 60,000 entries a second
   for 120,000 hosts. Rejected on arithmetic.
2. A replicated state of decisions, and a leader that holds the reports in memory and proposes decisions. Chosen.

`state` rejects any command that would break a promise. `rollout.Leader` proposes, and loses nothing that matters when
it dies: hosts repeat their facts, and the start of each bake is in the log.

**Goals are derived, not edited.** Raising the epoch by hand in each command would be a dozen chances to forget. Instead
one function works the goal out from the service's record after every command, and gives it a new epoch if it differs.
`FuzzApply` checks this, and that a replicated state restored from a snapshot before every command ends up byte for byte
the same as one that never was.

**One counter.** Epochs, member list versions and directory versions all come from one serial. After an election that may
have lost entries the serial jumps, once, and all three are above anything that a host has seen.

**The messages are the vocabulary.** The replicated state consists of protobuf messages, the same that cross the wire.
That saves a second set of types and the code to convert them. The price is that a reader must copy what it keeps.

**A rollout of three waves is 11 entries**, whatever the fleet's size: register, two for the stores, start, one when
each wave opens and one when it is healthy, and the ending. Ticks of the clock come on top (see [the fleet's
clock](fleet-clock.md)).
