# One driver for each role, and one simulated world

A *driver* is the code that carries out what a pure state machine decides: it commits the leader's proposals, sends a relay's
messages, and passes a host's orders to its supervisors.

## The problem

Each driver was written three times: in the product, in `sim` and in `explore`. The two copies ignored refused orders and
comparisons, and each had its own simple rule for choosing a relay, so the product's failover ran only on real sockets.
Processes, connections, the log, supervisors and builders were modelled twice. Every new feature would have needed three
drivers and two models. Commit e76695f is the last that had all of that.

## What we chose

- `leaderdriver`, `relaydriver` and `hostdriver` have no sockets, goroutines or clocks. Whatever takes time is a method with a
  callback. The product runs it on a goroutine and calls back under its lock, and the simulator sets a timer.
- Links are *pulled*: a driver wakes a connection, and the connection asks for the next message when it can send. The product
  already worked so, because a slow link must skip old news and not queue it.
- `failover` is a pure state machine. It includes the race between dials and the timeout for a silent relay, which used to be
  a goroutine and a socket's deadline.
- `lab/world` has the processes, connections, log, terms, relays, hosts, supervisors, stores and builders. A command gives it a
  `Model` (delays and programs' behaviour), disks, and an `Observer`.

We considered running the product's goroutines under `testing/synctest`, and did not try it: the order of goroutines is not
seeded, so a seed would not replay. Statuses stay in the controller, since their pacing measures real processor time.

## What it found

In the first 64 seeds, one broke P5. The round trip to the leader was 2.8 s, and a host that was waiting for a permit changed
relay every 2 s. Each move lost the answers on their way, and closed the spare connection to the relay that it moved to. The
host took itself to be cut off and started a withdrawn build. Now it does not move while it is searching, and otherwise
gives a relay 3 s. No rule of `explore` was changed.

Of the next 1,940 seeds, two broke a promise. A run of 10,960 found no others. They replay at commit 4c85e0e.

- Seed 1000000252 (P9). A stop-first build crashes on all three hosts, yet each rollout of it runs out of time and does not
  blame it, so the train tries it for ever and a later commit never ships. The stable build had crashed twice, long before.
  Those strikes were forgiven only after five minutes in one stretch, and each rollout restarted the stable build sooner, so
  the hosts never counted as witnesses. They are now forgiven five minutes after the last failure.
- Seed 1112 (P1). A rollout was overtaken by an entry that never became durable. Two elections in a row lost entries, and the
  rollout was still running 88 s after it had been accepted. `GetRollout` may give such an ending once the deadline has passed,
  but only while the log is fresh, and the leader kept it fresh for the newest rollout alone. It now does so for the overtaken
  one too. With this seed's short deadline the API would have answered all the same: the violation came from the simulator,
  which did not read endings as the API does, and now does. The bug needs a longer deadline, and has a test of its own.

## Figures

One run each, before and after. Drafts and forewarning were removed, and goals became assignments, between the two.

| `sim` | Before | After |
|---|--:|--:|
| nine-regions, `staged_s` | 18.24 | 18.18 |
| stragglers, `staged_s` | 18.64, 19.79 | 18.81, 19.79 |
| relink, `staged_s` and `rollback_s` | 1.20, 2.08 | 1.22, 2.03 |
| peak-commits, merge to healthy, p50 and p99 | 33.0, 39.8 | 33.4, 39.4 |
| bad-commits, the same | 29.9, 66.4 | 30.3, 66.6 |

| `explore`, 200 seeds | Before | After |
|---|--:|--:|
| Faults, elections | 6,614, 1,148 | 7,252, 1,244 |
| Successes, rollbacks, withdrawals | 1,606, 2,143, 394 | 1,604, 1,972, 387 |
| Activations, and those while cut off | 66,916, 1,152 | 67,503, 775 |
| Processor seconds a seed, on a busy machine | 0.67 | 1.17 |

About a quarter of a seed's time is now in `fleet.Partition`, which came with assignments and not with this change.

## A wrong guess

We expected the lab to shrink by much more. Without comments and blank lines, the two commands went from 4,577 lines to 4,383
with the world. The copies had been short because they left things out, and the world now has what they lacked: dials that
are refused or stall, connections that close, and answers that wait to be durable. The gain is that there is one of each.

## What is still not the product's

Raft, the supervisor, the builder, a store's link to the leader, and the checks on an order's sender are models. Neither
command yet defines a service with a comparison, so that path of the world is connected but has not been run.
