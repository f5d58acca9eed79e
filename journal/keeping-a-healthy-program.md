# A healthy program is not stopped on a guess

## The problem

A build is rolled back, and the earlier one exits when it is started beside it. There are two histories. In one the bad build holds a lock, and must be
stopped first. In the other it has migrated the database, and the earlier build starts nowhere. The host sees the same in both, and a stop cannot be undone.

Hosts used to guess ([H14](bugs/H14-bad-build-blocks-its-rollback.md), [X3](bugs/X3-the-only-host-went-down.md)). After half of the rollback's deadline they stopped the program, in sixteen
turns. If two did so in vain the leader began an incident. The last healthy host looked in `/proc` for locks. After a migration that left two hosts with nothing, or a
sixteenth of a large service for every 12 s that a start takes to fail, and sometimes a service's only host.

## Options

| Option | Result |
|---|---|
| Never stop, and alert. | One line, and both reproductions pass. But every lock needs a person, although other hosts could tell. |
| Take any recent start on another host as evidence. | Not built. Hosts that stayed on the stable release do not restart, so there is usually none. On a fast train a start of 20 s ago may also be older than the migration. |
| **Have another host start it on purpose, after the failure.** | Chosen. |
| Pause the program for a try. | A paused program keeps its locks. |

## The rule

A host that keeps such a program reports it. The leader challenges two hosts of the same stage that are healthy on the stable release. Each starts a spare program, which gets no
traffic, and gives a proof when it is ready. For 30 s permits then name the keepers that may stop. It reuses the challenges, so a relay cannot forge the evidence, and the spare programs
of the check of a fallback. Nothing is written to the log.

A start elsewhere can still mislead, as when each region has a database of its own. Three things limit that:

- The witness is of the same stage.
- The evidence does not count for a program with `run.data` or a writable mount, whose migration is on the host itself.
- One keeper is released at first, and four for each that has recovered. So wrong evidence costs one host, and one more for each new leader. 7,500 hosts take eight steps.

Where no host is left on the stable release, as after the rollback of a success, there is no witness. Then only `rollback --stop-first` helps.

On real processes (`rollback-in-the-way.txtar`), the program stayed while the earlier build started nowhere, and was replaced 2.3 s after a witness had started it. Before, that took five to eight minutes.

## Wrong guesses

- A challenge first got one spare. A failure that lasted a second then cost a whole round, which is `start_timeout` and at least 10 s. The witness now tries again every 5 s.
- A witness first declined the challenge until it was ready, and so wrote two lines a second to its log. It is now silent.
- A challenge alone first made a host start a spare. Challenges are not signed, so a stolen relay could have had all of its hosts do that without end. The permit now names the witnesses.
  A stolen host can still keep two busy, by claiming to be a keeper.
- The order was first to be a flag in the goal. That would have stayed set for later rollbacks. It names a sequence, and lapses when another success is withdrawn.

## Cost

A healthy bad build that holds a lock on every host serves until somebody gives the order. Two hosts run a second program for a moment. Agents of 0.2.0 still guess, and no longer have the
leader's turns or its incident to hold them back, so they should be upgraded soon after the controllers.

`explore` had allowed a stop after half of the deadline. It now asks for an order, or for another host's start that began after the failure and is under a minute old.

## Review

The rule was read, and not played again, for these: evidence from before the keeper's failure, from another stage or from an unsigned message; a keeper or a witness with data; and an order that outlasts its rollback. None leads to a stop.

## One host finds out

The witnesses were later removed, and a lock then always needed a person (K24). That broke the ten minutes of a rollback in plain use. Since only a stop tells the two histories apart, the leader now pays for one.

At half of the deadline it tells one keeper to stop first. Once every host that it has told is healthy on the stable release, it tells more: one in each region, and three for each there that has come back.
A region of 13,000 hosts so takes eight steps. The hosts are stored with the recall, so a new leader tells no further one, which the permits of the earlier rule could not ensure.

| Choice | Why |
|---|---|
| The steps grow by region. | Each may have its own database (K25). Wrong evidence then costs a host in each. |
| The only serving host is never the first. | Its stop could end the service, and a withdrawn build is never started again. Such a service still needs a person, or `stop_first_on_rollback: true`. |
| A told host that dies ends the steps. | It may be the earlier build's victim. The alert then stands. |
| Shards keep `min_healthy` until the last call. | After that the deadline comes first, as in any rollback. `max_unavailable` does not bound the steps. |
