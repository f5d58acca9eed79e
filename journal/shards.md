# Keeping a shard's last replica

The first half of this entry is from a version that was set aside, where `min_healthy` was called `keep`, and pins had an engine of their own. Its figures and seeds are that version's.
[The second half](#bringing-it-to-main) says what changed when it was rebuilt.

## The problem

With `stop-first` and `{total: 3, per_rack: 1}`, all three replicas of a shard went down together for about 4 s. A service for each shard kept the
rule, but then one dead replica blocked that shard's rollouts, because a host that is down uses up the bound.

## Two numbers, and not one

| Considered | Outcome |
|---|---|
| `per_rack` for any label, as it was | A dead replica uses up `per: 1`, and nothing ships. A silent one does not count at all, so the last replica can be stopped. |
| Only a floor | Of ten replicas, nine would switch at once. |
| A bound on what Fleetwave takes down (`per`), and a floor on what is up (`keep`) | Chosen. A host that is down for another reason counts against the floor if there is one, and otherwise against the bound. So `per_rack: N` is `per: {rack: N}` with `keep: {rack: 0}`, and behaves as before. |

A drained host counts as a dead one once its program has exited. Had it kept its place, a drain of two hours would have stopped the train, and a
rack under `total: 1` could never have been drained.

## Choosing well is not enough

The first plan was only a better choice of turns. Reading the code showed three ways round it.

1. **A success ends the turns.** A last replica that counted as missing was then assigned the new stable release, and stopped at once.
2. **A turn never expired.** A host that was cut off with its turn could use it an hour later, when it had become the last.
3. **The others can die between the turn and the stop.** `run.advertise` makes that ten seconds long.

To put such a host back among the waiting would assign it the old release. If it had switched a moment before, it would then switch back, with no
turn. A host that had only rebooted would lose its bake. So the goal has a *deferral* instead: these hosts keep their assignment, but stop no healthy
program of a good release. That is harmless whatever the host has done meanwhile, and it cannot hold up a rollback. It changes the epoch, so no new
permit is good under the old goal. Its cost is that every host is sent the goal, so hosts that have caught up are dropped from it once a minute.

A drain at first needed no permit, since it starts nothing. A frozen host could then have obeyed a turn that had long been taken back. Drained hosts
now have a permit group, whose one permit names no release.

What is left cannot be known: a replica that died less than a report's life and a permit's life ago still seems to be up. `explore --with shards` excuses
that much, and never a replica that Fleetwave stopped itself. Permits for good releases are never withheld, so a leader that is new, or can commit nothing, cannot hold back a late host or a rollback's turn.

## Nothing new for the next leader to inherit

Who may go down follows from the goal and the reports: a host is *steady* if it is healthy and its goal gives it no reason to stop. So one rule sees
waves, rollbacks, drains and pins, and a new leader only waits for one round of reports.

## Rollbacks

The even pace breaks `per` first, and then `keep` down to one. A last replica goes at the last call. A program that is replaced `start-first` is not
kept on a bad build for its shard's sake, since it serves throughout. Going forward it is, because the candidate may crash after the switch.

## What explore found

27 of the first 60 seeds failed. The five stops that were read were the checker's fault: the rollback of a first release stops everything, as it must. Six seeds never
shipped. There a first stage had one replica of a shard, whose others could start only after that stage's success. Replicas in a stage with no release now lower the
floor. With both mended, the same 60 passed.

Two of the next 150 failed. In one a stolen relay said that every host was healthy, which is known to defeat the bound, and the checker now excuses that. The other was
a fourth way round. A host that had stood in for canaries was the first of its shard to be up after an incident, and the end of its run restarted it. It is now deferred.

Two of 120 more seeds, all with outages, had two rollbacks in a row. The turns of both ended at the first one's last call, which stopped every replica that was still on the
second release. Now only the first release leaves the turns then. Reading that code showed two more holes. A shard that was cut off for all of a rollback's turns went back at once when it
returned. And a host that could not check its program counted as down, and so needed no turn, under every bound.

One of those two seeds still failed, on the host's own timer, which also ran to the first last call. So did three of 150 more. One was past its last call, which the checker had read
from the time of the last entry. In one a borrowed host had passed a new commit, whose release the deferral did not cover. In the third a new leader, which had no reports yet, let
a host drain that had been frozen with its turn. Permits for a candidate or a drain are now withheld while a turn may need taking back, and a host's first permit to drain does not count.
One of the next 160 had a second rollback that was committed just after the first one's last call, and so got no turns at all.
Later seeds found a sleeping service that nothing woke to tidy its deferral, and a pin that took a drained canary. In one of 100, a host got its turn because it was down, came up on the old
release, and stopped that 0.3 s later, before the turn had been taken back. Such a host is now deferred along with its turn. The next 80 seeds passed, but every earlier batch of new ones had found something.
A real fleet then showed the same with a replica that its shard could spare: it came back, and stopped again during another's turn, against `per: 1`. To count it as switching would not help if the
other's turn had come first. So every replica that is down at its turn is deferred.

## The cost

`BenchmarkAStepWithTurns` has 120,000 hosts in 40,000 shards, with a step every 20 ms. In its wave 80,000 hosts wait. These are wall times of single runs on a
busy machine, and the two runs for racks show how rough they are.

| Mean step | Idle | In a wave |
|---|---|---|
| No bound | 1 to 2 µs | 0.11 ms |
| `per_rack`, in the two runs | 4 to 11 µs | 1.1 and 1.8 ms |
| Shards as bitmaps, tallied in a map | 6 µs | 4.2 ms |
| Shards as lists, counted in dense sets | 5 µs | 0.9 ms |

The guess was that a bitmap of three hosts is cheap to intersect. It made each look take over 60 ms under the leader's lock. The leader looks four times in each gap
between turns, which is every 0.8 s at that size, and only at the shards of hosts that are due or missing.

## A last replica that was stopped

`last-replica-stays` was played twice at 495653ed, with seed 4, beside the race detector's tests. One run passed. In the other, two replicas lost power and were excluded at once.
The third got its turn 3.4 s later, while their last reports still counted as fresh, and the shard had no program for 0.5 s.

| Considered | Outcome |
|---|---|
| Reports that expire sooner | Every service would pay, and a relay's death would look like that of its hosts. |
| Proofs before each permit | Permits are by release, and not by host, so one doubtful shard would hold up all. |
| Proofs before the turn only | That mends this run. But `run.advertise` puts ten seconds between a turn and its stop. |
| Proofs before the turn, and again until it is used | Chosen (`witnesses.go`). A replica that lets a call expire is not relied on, and the old rule then takes the turn back. |

A host that waits for its witnesses keeps its place meanwhile. Otherwise `total: 1` would have every shard of the fleet asked. It loses the place when they have failed to answer.

What is left is a death after the last proof. A slow replica cannot be told from a dead one within 3 s, the longest round trip at which a host takes part in everything, and a permit that has been
granted cannot be called back. A replica beyond that round trip is never relied on, so a shard of only such hosts rolls back at its last call. The cost at 120,000 hosts has not been measured:
`BenchmarkAStepWithTurns` answers no challenges.

`explore --with pins,shards --seed 7200316` looked like the same fault, and was not. A pin had ended, and its host was let go without a turn because the leader saw it down. It had just got ready on the
pinned release. Waves had been mended for that, and pins had not. A host that a pin switches while it is down is now deferred too. A deferral does not cover pinned releases, so a host that is down on one
leaves it only if its shard can spare it, or it has given up.

## Replicas on their fallback

A host that has given up on a good release tries it again by itself, and so is not steady. Two such replicas in later stages kept their shard's host in the first from its turn, and so kept the fix
from themselves. To count them as steady would let a retry coincide with that turn. They are deferred instead, for as long as another replica waits for a turn, which makes them steady.

## Bringing it to main

The turns, the deferral and the witnesses came over nearly as they were. These decisions are new.

| Question | Options | Chosen, and why |
|---|---|---|
| What does a lone replica do under the default of one? | Wait for ever, as it did, or switch. | It switches. Nobody who writes `per: {shard: 1}` means that a shard of one may never ship. A stated `min_healthy` is still obeyed, and `plan` warns. |
| A floor for the whole service? | A key of its own, or a shard with the empty label. | The empty label, which needs no other code. |
| Large shards, such as regions? | Lists, as for shards of three. | Above 256 hosts a shard is a bitmap, and only `min_healthy` plus eight of its replicas are asked for proofs. Before, each turn asked the whole region. |
| How does an unpinned host go back? | In a rollback's turns, as main had it, or deferred. | Deferred, if shards keep replicas. A rollback's last call would stop a last replica although nothing is wrong with its release, and its turns hold up the train meanwhile. |
| How long may a deferred host keep its release? | While that is among the five good ones, as it was, or for as long as it waits. | For as long as it waits. The first stopped a last replica at the sixth rollout. The record lists up to 64 such releases, less any that is taken away. |

X202, the known bug of that version, was that the other replicas die between their last proof and the stop. They could as well die just after it, and no protocol can tell the two apart in time. So it is
a limit in the manual, with its bound of 12 s: a report's life, and then an extended permit's. `explore` and the check from outside excuse exactly that.

### What a stricter checker found

The old checker asked only that one replica stay. The new one also holds each stop against `min_healthy: 2` and against `per`. In about 700 seeds, most with pins, tryouts and hotfixes too, it found these.

| Seed | What happened | Mend |
|---|---|---|
| 15 | A host that was borrowed as a canary began its run during another replica's turn. | It is deferred when the run opens, and not only when that ends. |
| 8, 22, 26 | A replica on its fallback tried the stable release again during another's turn. It was not held back, because it was itself waiting for the wave. | Every such replica is held while its shard has a host that waits. |
| 37, 2089 | The host thought itself deferred on a release that the leader's list lacked. In 2089 a whole shard did, so none was steady, none could be spared, and all waited for ever. | Both now go by the same list. The list had dropped the release because it carried the id of a secret's rollout that had been undone. |
| 2010 | A host whose release had failed before lost its place as soon as it stopped, and the next replica followed. | It keeps its place for the time of one start. |
| 2087 | A host that had started an older build while cut off replaced it at its first permit, before the new leader had heard from anyone. | The host waits for a report's life after that permit. |
| 2103 | A deferred host ran a fallback, whose id changed with the next secret. | The deferral also covers what the last goal named. |
| 2173 | `rollback --to` took two releases away, and only the newer one's hosts took turns. | The turns cover both. |
| 1092 | A sleeping service was not woken to note that its branch had been read. This has nothing to do with shards. | It stays awake until then. |

Four other failures were the checker's. A host that gives up on a failed program goes back without a turn. One that later leaves that fallback is held to `min_healthy`, but not to `per`.
To defer every such host was considered and not built: it would be given a turn, not use it during its pause, and be deferred again, with a new goal for the whole fleet each time. The manual has both limits.

A wrong guess: a planted bug that removed the floor from the budget did not stop a last replica. The witnesses are a second guard, so the fleet only stalled.

### A tryout beside new data

On real processes, nine hosts with `min_healthy: {shard: 2}` took a tryout, a pin and new data at once, on a busy machine. When the tryout ended, one shard had a single ready replica for 4 s. No request failed. Ten further runs on a quieter machine did not show it.
Their logs did show a tryout's host getting its turn while another replica held one for the data. The check that fits both into the program's bounds had been given the tryout's track in place of the service, and so saw only two hosts.
It now gets the service, and in the same run the second host waits. That this was also the cause of the 4 s is from reading, and [a later test](data-and-its-readers.md#the-two-inferred-causes) bears it out.

The price is time. A host does not use a turn for data during its bake, and its shard waits meanwhile, so a tryout on two replicas of one shard can take two bakes.

### The cost on main

`BenchmarkAStepWithTurns` again, with 120,000 hosts. These are single runs of 300 steps on a busy machine. The benchmark answers no challenges, so proofs are not in them.

| Mean step | Idle | In a wave |
|---|---|---|
| No bound | 1.4 µs | 0.013 ms |
| `per_rack` | 4.1 µs | 0.16 ms |
| `per: {shard: 1}`, 40,000 shards | 5.6 µs | 0.81 ms |
