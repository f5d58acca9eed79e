# A log of records, and not of commands

## The problem

Every replica evaluated each command again. So a rule could change only if its old form was kept for the entries already written: the step from 0.1.0 to 0.2.0
froze 7,160 lines as `control/legacy`, and stopped old controllers in the middle of an upgrade. Nearly all the planned work changes rules, and the next frozen copy
would have had over 8,000 lines. A panic in a rule also stopped every replica, at every replay.

A trial had mirrored 38,455 entries into a table of records with four rules. It had not run under Raft, and had no leader that runs ahead of its log.

## What was built

The leader applies a command to a second state, finds what changed, and proposes that. `records` is the table, `schema` the layout, and `statelog` the replica and the
leader's writer. No rule changed in that step.

### How a record is named, and how a list keeps its order

The migration decided this. Each controller translates from a snapshot of its own, and later applies batches that another has translated. So the table must be a function of
the state alone, and not of its history.

| Option | Verdict |
|---|---|
| A record for each element of a list, numbered as it is first seen (the trial) | The numbers depend on where the translation began. |
| Keys that sort by themselves | Commits have `seq`, but audit records, receipts, bars and canary runs have nothing that gives their order. Each new list would need thought. |
| Each element names the one before it | A function of the state. But equal audit records need counters, and following a batch means walking the chain. |
| **A record is a list of items, and a batch splices it** | Taken. A batch applies only to the state that it was decided on, so positions are safe. Elements need no identity, and a new field needs no code. |

An item is one occurrence of a field in protobuf's wire format. Protobuf merges repeated occurrences of a single message, so the goal and the member list are cut into their own
fields at no cost in code. In the trial the goal was 64 to 72% of all bytes, since every change resent it. Now an order is a batch of 288 bytes, and a tick one of 32.

### Finding what has changed

The rules change messages in place. Encoding a whole service after each command is safe, and slow where it matters: 2,000 endings with 200 missing hosts each are 400,000 messages.

- Generated comparisons against a third copy were considered. They would add thousands of generated lines, and still walk every ending.
- Taken: the kinds of message that the rules already replace and never change are recognised by their address (`schema/fixed.go`). The dry run of `TakesAway` had relied on that for
  rollouts and canary runs. Everything else of a changed service is encoded and compared, commits included.
- The danger is a change that the log misses. So `explore` and every test that uses `statetest` encode the whole state at intervals, and compare it with the records.
  Reading for this found one rule that changed another service without saying so, the one for disputed builds.
- A service's two newest rollouts are never trusted to be fixed. Otherwise a rule that ended a rollout twice would be invisible, and not refused.

`go test ./internal/control/statelog -bench .` has 120,000 hosts and every list at its limit. On a machine under heavy load:

| | First form | With the directory copied, not rebuilt |
|---|--:|--:|
| Begin a term | 201 ms | 75 ms |
| Decide a tick; an order | 3.6 ms; 5.7 ms | 4.1 ms; 7.8 ms |
| Decide an order, and apply it too | 11.7 ms | 14.5 ms |

Sparing the allocation of a list that has not changed was part of the second step, and showed no gain above the noise. Nearly all of a tick is reflection over 50,000 audit records and
receipts. At Corvane's rate of about one entry a second that is under 1% of a core, so it was left. With many busy services it will be the first thing to mend.

`explore --seeds 30` took 49 s of processor time, against 51 s at 0.2.0. One evaluation and four decodings cost what four evaluations did.

### Running ahead

The writer's state is forked from the committed one when a term begins. Readers keep the committed one, so nothing about durability changed. One goroutine hands the batches
to Raft in order, and a batch that fails ends the term. Batches have numbers of their own, since Raft gives an index only afterwards.

Keeping a second state warm on every follower would save the fork. It would double their memory and decoding, and the fork would still be needed after each term. It was not built.

### A bug in a rule

The plan was that a panic stops one leader. But the next leader would decide the same thing, and stop too. So the writer recovers, decodes its state again from its own table, and refuses
that one command. It does the same if its own table refuses the batch. Only a term's first command ends the term.

### A replica that differs

Positions make a silent difference between two tables worse than before. So each batch carries a checksum of the table that it was decided on.

| If that does not match | Verdict |
|---|---|
| Panic | One odd leader would stop both followers, and so the fleet. |
| Drop the log, and catch up | A bug in the checksum would have every controller erase its log. |
| **Stop applying, go on storing and voting, and say so** | Taken. The log stays whole, since no snapshot is taken. |

A controller that cannot lead, for that reason or for want of a migration, still stands for election, and steps down once its first entry is committed. The first idea was that it should
not stand. But in a bare majority it may have the longest log, and then nobody could be elected.

### Versions

A migration is a command like any other. The ones that come with this log are made by a term's first command, since every controller that can read the log has them. Later ones wait until every
voter has said that it supports them. While a voter is down, then, the version does not rise.

## The migration

| Option | Verdict |
|---|---|
| Keep the old rules in a module of their own | 15,000 lines of rules and 26,000 of generated messages stay in the repository. |
| The old program prints each state, and the new one encodes it | Up to 4,096 states of 78 MB. |
| **The source of 0.2.0 from git, with `records`, `schema` and 300 lines laid over it** | Taken. A copy without history builds all but the tool. |

- Backups keep their format, an `api.Snapshot`. So a backup of 0.1.0 or 0.2.0 is restored with no tool.
- Translated batches have no guards, since 0.1.0 did change an ending. The first term adds them. A goal that already assigns a barred build is tolerated until it stops doing so.
- Entries that a snapshot covers are dropped, as there is no state to apply them to.
- Raft's requests have a new first byte. So if controllers are upgraded one at a time after all, the two kinds ignore each other, and the larger group leads.

In both fixtures, every controller's translation agrees with the others' after every batch, and equals each of the old program's backups byte for byte.

## Wrong guesses

- I ran the tests of `rollout` through the whole path, writer and replica. Dozens failed, all for one reason as far as I looked: they keep a pointer to a rollout and wait for its ending to appear there,
  and a replica replaces messages. The leader itself reads its pointers again after each change. So those tests mirror the state into records, and only `explore`, `sim` and real fleets read a decoded one.
- The first migration copies the state. That broke a test which kept such a pointer across its first election, and I had landed the change before I saw it. Tests now start at the present version.
- Only controllers got a new mark for their folders. An agent that was given such a folder by mistake then advised emptying it, and a controller would have marked a store's as its own. Each now says whose it is.

## At 120,000 hosts

`fleetwave-lab swell --hosts 120000 --phases leader` on 32 idle cores (AMD EPYC), in turn, three times each. The second column is `bab80a7b`, which also has other changes since 0.2.0.
Every answer was right. Both end with `ok: false`, which stands for a missed target. Which one was not kept; 0.2.0 is known to miss the second in which a goal should spread.

| | 0.2.0 | Records | Ratio of medians |
|---|---|---|--:|
| A rollout, s | 16.7, 16.2, 15.6 | 16.4, 16.0, 16.2 | 1.00 |
| A dead leader makes it longer by, s | 4.0, 4.0, 3.4 | 3.9, 3.5, 3.4 | 0.88 |
| The next wave is late by, s | 3.5, 3.4, 3.2 | 3.6, 3.5, 3.2 | 1.03 |
| Enrolling all hosts, s | 70, 60, 54 | 61, 58, 60 | 0.99 |
| Rolling out all 26 services at once, s | 32.2, 32.1, 25.5 | 37.3, 34.2, 35.0 | 1.09 |
| The busiest controller's memory in a rollout, MB | 398, 406, 400 | 816, 812, 821 | 2.0 |

The memory is the price: a leader has two tables and two directories of 120,000 nodes. Rolling out all services was slower in every pair, and the cause has not been looked for.

## A second reader tries to break it

The log, its guards and the migration were read by somebody who had written none of them. Each finding has a test that failed first.

| Found | Cause | Now |
|---|---|---|
| Deleting a secret changed its service, and the log missed it until that service's next command. After a failover a deleted secret's change was back. | The rule did not call `refresh`. `statetest` and `explore` name the service in every command, also in those for which a controller names none, so their audits could not see it. | It calls `refresh`. `TestRandomOrdersAllReachTheLogAndLeaveARunnableGoal` sends such commands as a controller does, and audits after each. 474 of its first 1,000 histories showed this. |
| An older leader would fail every order for a service, as "a bug in Fleetwave". | Protobuf writes unknown fields last. A goal or an ending with a newer field that is not its highest was encoded anew, and so seemed to change. | Where bytes differ and the guard would refuse, the stored ones are decoded and compared, and kept if they mean the same. |
| `keep --recorded` was refused by the guard on barred builds, in 10 of 1,000 histories. | The guard was right. See [going back](going-back.md). | The rollout ends first. |
| A migration that ran out of room left its half-written log on the full disk. | Only the next run removed it. | The failing run does. |

Treating every service as changed after each command that names none, as the translator does, would have ended the first kind for good. It was not taken, by reasoning:
a full service takes milliseconds to encode, and each batch of enrolments would pay that for all services.

The first test of the full disk passed without the fix. Its limit was so low that the old log could not be opened, so no new one was begun.

Tried, and nothing found:

- **Five controllers of 0.2.0, upgraded one at a time after all,** each after `kill -9`, one with a snapshot of its own, while a client wrote. Then each was killed once more. All 316 acknowledged writes were there, writes went on after
  every step, and all five voted at the end. That fleet had no stores or hosts, and it was run once, by hand.
- **By reading only:** a term's first command against each guard, with and without lost entries; a snapshot installed while a term ends; entries that a migration drops under a follower's snapshot; an intent in a log that the snapshot covers, which is taken to be open.

Left as it is: the table's checksum covers items, and not ranks, finality or exclusions. A replica that differed only in those would refuse a batch without declaring itself unfit. No way to get there was found.
