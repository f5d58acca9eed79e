# Data is a service without a program

## The problem

In two evaluations the first reason not to adopt Fleetwave was that only code could be shipped. An hourly index took a second service that copied files and slept.
The index was on disk twice, a new host got a version that its program did not want, and under a root agent the copy met "Permission denied". Every flag restarted every program.

## One engine

| Option | Why not, or why |
|---|---|
| Parts of a release, as the evaluation proposed | A release would be a tuple, and so would every rollback, bar, goal and permit. One rollout at a time for each service makes an index wait for a commit. |
| A data service with a real supervisor | It costs a process for each data service on each host, and that process could not reach the readers, whose supervisors own their ports and namespaces. |
| **A stand-in for the supervisor, in the driver** | The data service's `reconcile.Machine` is unchanged: verification, permits, fallback, second look, proofs. The driver is pure, so `explore` runs all of it. |

To the controllers a data service is a stop-first service whose `run` has only `readers`. They refuse files that do not fit, and share out turns. Nothing else there is new.

**What "start" means.** The first idea was that a start prepares the version and the switch moves the path. That is wrong. The check that the fallback still starts would always pass,
and the second look, which watches a candidate without traffic, would always find it well. So the start is the activation, and the stand-in says "serving" once the readers have it.

**Every failure of data counts as a start that never got ready.** As a crash it would get three tries, each an outage, and then a second look that cannot watch a stop-first release, and ends in doubt.
As a failed start the host goes back at once and later tries once more: new, old, new, old, with the code held still.

**The stand-in saves nothing.** Each program's status has the versions that it was given, and supervisors outlive the agent. An agent that starts adopts the newest activation that a program has.
On a host with no reader it activates the release again, which costs a permit. So data does not record that it is running, and data that takes whole hosts down is ended by the deadline, not barred.

## The path

| Option | Why not, or why |
|---|---|
| One link for the host, shared by all programs | An old program that opens a file late would get the new index, in the middle of a start-first restart. |
| Hard links into a folder of the reader's | Builds may be in memory and the folder on a disk. A new link also changes a file's ctime, which ends its pin. |
| **A folder for each program, with a read-only mount for each build** | The link's target is the build's id, which gives the program a version to confirm. Only that program's namespace has the mount. Removing the empty folder outside removes it. |

The cost is that the path is a variable, like `$PORT`, and not the same text at each start.

**Permits.** A reader may be starting when its data is activated, and get it long after that permit has run out. So each use of data that is on trial needs a live permit of the data service. Good data needs none: two permits
that must overlap could keep a host on a slow link from ever starting.

## Blame

Charging both machines fails. Both would go back at the same moment, both fallbacks would start, and both would be barred. Charging the data first rolls sound data back, as an incident, whenever code is bad.
Charging neither for as long as both are on trial never bars anything when data ships every 20 s. So the host makes the experiment: the other data *stands aside*, by going to its fallback with a permit like any other, and nothing is held against it.
The code cannot stand aside cheaply, so it is always tried first.

`explore --with data` found these wrong guesses:

- **"A suspect is watched for twice the time since the last change."** Code that fails 3 s after its start was cleared after 3 s, because flags had come 1 s before the failure. The sound flags were then rolled back.
  Each suspect now has its own age. But code that has run for ten minutes cannot be watched for twenty. If one suspect is far older, the program is just started again with them all. A second failure then comes at one age for all.
- **"Healthy means passing."** The supervisor says nothing while the first two checks fail. The watch now ends on a fresh state.
- **"A program that will not load new data can be restarted to find out."** For a stop-first candidate that is an outage with no turn. The data now waits instead.

Requests are held back while a program has several suspects, 200 or 5 s at a time. If they went well they count for all, so that neither rollout starves. Otherwise they are a failure, and count for nobody until one suspect is alone.

## A restart and a bake

A restart for data begins the code's bake again, so data that comes more often than the bake lasts would starve the code. Adding up the parts of a bake would let a fault at an age through, and weaken P6.
So newer data waits for the end of a bake that is under way. That is the one place where a sound rollout waits for another. A rollback of data does not wait.

## Turns

Copying the program's bounds to the data service is not enough: twelve shards with `max_unavailable: 1` would stop twelve hosts. Each service now chooses its turns as before, and the choice must then fit the program's budget, less the turns of all the others.
Three things went wrong on the way. Two services chose in the same step, before either command had reached the state, so a choice is now remembered for a few seconds. A host that was down when it got its turn was not counted when it came up.
And a host with a turn for its data waited for a turn for its code, which that very turn kept from it.

A dry run has only one service. The first version refused a reader's file in it, for lack of its data, and so would have found no permits to wait for.

A change in place first took no turns. But a program that confirms neither the new data nor the old is restarted, and all replicas of a shard could be at once. It now takes turns if the program is stop-first and its shards keep replicas.

## Who may read

The list of readers was only in each release. So a rollback of the data took a new reader's right away, and that reader went on with the barred files. The goal now has the present list too.

## Figures

These are from four cores of a busy machine, one run each, with `scenarios/data/measure.py`. They show that it works, and are no benchmark.

| What | Scaled down to | Result | Aim |
|---|---|---|---|
| Twelve new shards on 36 hosts | 25 MB each, and a tenth of every link's rate | 25.0 s, or 1.25 floors. A host received at most 1.02 times its shard. | 1.3 and 1.1 |
| The same with 5% changed | The same | A host received at most 5.4% of its shard. | 7% |
| A flag, ten times | 72 hosts of 144, in nine regions | 2.0 to 2.6 s for the whole command, in two runs, and no restart. **That misses the aim.** | 2 s |
| A bad day, with 1 MB of data every 20 s | 22 hosts, 100 commits of which two are bad, and builds of 1 MB | Merge to healthy: p50 32.4 s and p99 44.5 s, against 31.4 s and 44.9 s without data. Both runs held the same two commits, and no other. | p99 within 10% |

The checker failed both of those days under P8, for the script's own `apply`, of which it had no record. The script now gives `--hold`, with which a day of eight commits passes.

`scenarios/data` also has two scripts that CI does not play, for lack of time in it. To run them, copy them into `cmd/fleetwave/testdata`.
