# amd64 and arm64 in one service

## The problem

A service had one build for all of its hosts. A mixed fleet put both programs in it and chose with `$(uname -m)`, so every host fetched both.
Nothing warned of an arm64 program for amd64 hosts, and `hosts: {processor: amd64}` matched nobody.

A build's id is the key of bars, canary runs, results, trials, prefetches, bases and retention. The question was how many of those would have to learn of processors.

## The options

Only the third was built. The others were judged by reading the code.

| Option | What must change | Why not |
|---|---|---|
| `Release.builds`, by processor, as [shapes](shapes.md) planned | Every place that holds one build: `Commit`, `BuildResult`, `Round.Side`, `CanaryRun`, `Bar`, `Stage`, and all of the judge | Each rule would become a rule about sets. |
| One manifest with a folder for each processor, of which a host fetches a part | The cache, the swarm, frozen builds and verification would need "whole, for this host". | It weakens "every chunk is verified", and one machine needs all the bytes to make the manifest. |
| **A bundle: one id, which is the hash of the variants' ids** | The edges: gathering the builders' reports, the stores' catalogue, and the host's reading of a goal | Chosen. |
| A service for each processor, tied together | Endings, rollbacks and trains across services | Two endings cannot be made one afterwards. |

With a bundle the judge, permits, proofs, the swarm, the cache and the stores have no changed line. `Release` keeps its one build, so every stored id stays.
A goal has a table of its bundles, and a host swaps in its own variant once, as it adopts the goal. It reports under the bundle's id. Relays lay out a swarm for each processor.
If all variants have the same bytes, as a script's do, there is no bundle.

The table is left out when goals are compared. Otherwise each canary run would void every group's permits, and send a goal to every host.

## Building

| Option | |
|---|---|
| One job builds for all processors in turn | No native builders, and a commit takes the sum of its builds. |
| **A job has a part for each processor** | Parts run at once, on any builders. A CI matrix maps onto the same gathering. |

Builders are native by default, because a command that ignores `$FLEETWAVE_PROCESSOR` is then right. The parts that are done are in the log, so a new leader builds none again.
A probe's base moves on while it waits. At first its parts could have different bases, since a probe never ships. Seed 302 of `explore --with processors,probes,holding` then met a bundle of two trees.
Now the later part is given the base of the earlier, and parts that differ all the same are not joined.

## What a bar covers

Barring only the bundle would let a bad arm64 program come back beside a new amd64 one. Barring only the variants that were seen to fail would trust the others
merely for being slower to fail. So each variant is barred, unless a good release has it too, and so is each bundle with such a variant.

The cost: a fix that changes only the arm64 bytes of a reproducible build has the barred amd64 variant. It is not blamed, and ships with the next commit that changes that, or after `unbar` of its own bundle.
That order leaves the bad arm64 variant barred.

At first a shared bar stood in for a bundle's own. If one rollback undid two bundles with a variant in common, the second was then not listed as withdrawn,
and its other variant stayed free. Now its own bar replaces the shared one.

## Finding a fault of one processor

Two arm64 hosts in a wave of 48 are under the 5% that may fail by accident, so failures are also weighed for each processor. An early wave has each processor, even beyond its size.
So does each group of canaries, which limits the groups to the canaries of the rarest processor, and each side of a trial. One canary of a processor can hold a commit, and cannot have it reverted.

A wrong guess: that it was enough to cancel a run whose only arm64 canary fell silent. The next run passed on amd64 alone. Now the train waits, unless an early wave can stand in, as it does when all canaries are dead.

A build's traffic counts as bad if most hosts of some place do worse, which a minority of arm64 hosts never brings about. So each processor is a place, as each region is.
A service's own comparisons still cover all of a wave's hosts at once.

## Refusing the wrong program

Only the file that `run.command` is sure to start decides. A script may choose among programs or use an emulator, so for it there is a warning. A variant is also refused if none of its
programs is for its processor. The controllers refuse the rollout, and a host that joins later refuses the build without counting a failure against it.

A node's processor is in its certificate, since hosts and stores evaluate selectors themselves. It is no ordinary label, because fleets may have one of that name, which then wins in selectors.
A node chooses it, as it does its rack, so it brings no secret unless the token or an admin names it.

## A trial on real processes

Seven amd64 agents, and four arm64 agents under qemu-user 7.2, ran a cross-compiled Go server in two regions on loopback. The emulator was called explicitly, so the arm64 binary was
built with one change: the path by which it starts its supervisor. One agent began as 0.1.1, and the train named it and waited until it was replaced. Each figure is of one run, on a busy machine.

| | |
|---|---|
| Four commits, one of which crashes on arm64 only; the leader and a store killed; a rollback | None of 33,580 requests failed. The bad commit ended in its first wave, on three hosts. |
| 20 MB of new bytes in each variant | Hosts received 224 MB for a floor of 220. Of that, 89 MB came from stores or across regions, for a floor of 80. |

An earlier run had almost nothing from the rack. Relays did not lay the swarm out again when a service got its first bundle, so hosts waited for gateways that wanted other bytes.
Reading the code again found three more faults: a bundle looked lost because no store has its id, waiting commits were not built again for a new processor,
and registering a live script as one processor's variant made the other hosts refuse it.

`explore --with processors` had found none of them, since it has no swarm and never changes the processors. No real arm64 machine was tried.

## For parts that vary by a label

The id hashes `processor=VALUE` for each variant, so another label needs no new format. Readiness, retention, bars, the catalogue and the swarm for each value carry over.
The table in the goal does not: with a thousand variants a host should get only its own row, with a Merkle path to the id.
