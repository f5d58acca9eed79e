# Restarting programs

## The problem

A program that leaks, or must read a file again, needs a fresh start with all the care of a rollout: waves, bakes, turns and proofs.
Operators got that by changing a variable that nothing read. That needed an admin, waited at every gate, and left a revision of the settings that a rollback could undo.

## The options

| Option | Why not |
|---|---|
| A counter in `run` | It is a setting. It would show in `plan`, go back with a rollback, which restarts everything again, and cannot be for some hosts only. |
| The same release, with a mark in the assignment | Hosts report by release. What a host said of its old program would count as a proof for the new one. |
| The command tells each agent | It needs its own waves, turns and verdicts, and ends when the laptop is closed. |
| **A rollout of a copy of the stable release, with an id of its own** | Chosen. The engine needs to know nothing but that its ending changes no release. |

## How it ends

However a restart ends, the goal names the stable release again. A host takes its program of the copy for one of that release, so nothing is replaced a second time.
An agent of 0.4.0 does not know that, and would restart at the end without a turn. So the order is refused while one of its hosts has such an agent.

A restart that fails bars nothing, since the build is the one that the other hosts run. In the record its release has no sequence, and the rules about releases pass over it.
`rollback` does too: after a restart, it undoes the release, which is what somebody means who has tried a restart first.

The order waits on record while a rollout runs, so a busy train cannot starve it. A restore drops one that waits, since it may have been carried out since.

## How it is checked

`explore --with restarts` requires a fresh, baked program on each host that was asked for, none on any other, and no second start at the end. With the host's rule taken out, one of the first four seeds fails.
`explore --days --with restarts` requires that a restart changes no good release, bar or freeze.

With `swell --hosts 120000 --stand-ins`, a restart of all hosts took 10.1 s, of which 6 s were bakes. That is one run, on four cores of a busy machine.
