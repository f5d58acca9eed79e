# Restructuring the code for its next reader

## The problem

The design held up under fault tests, but the code was hard to inherit. It had 33 packages side by side, with nothing to
show which belonged to which role. It used some thirty private words and had no glossary. Many comments were too terse
for anyone but their author, and some optimisations ran through twenty files. Canaries, stages and containers were next,
and each would have added to all of that. So this was done first, as one step, starting from 6b88475.

What users have was kept: commands, flags, exit codes, service files, the API's JSON, metric names and the lab's
formats. The log, the files on disk and the messages between nodes were not, so a fleet must be created anew
([CHANGELOG.md](../CHANGELOG.md)).

## What changed

- **Packages are grouped by the part of the system that they serve** ([ARCHITECTURE.md](../docs/ARCHITECTURE.md)).
- **A goal is a list of [assignments](assignments.md).** Which permits a change must wait for now follows from comparing
  the old list with the new, so a new policy only has to produce assignments.
- **The leader, the relay and the host each have [one driver](one-simulator.md)** that carries out their effects. The
  leader's had been written three times, for the product, `sim` and `explore`, and the lab's two copies ignored refusals
  and comparisons.
- **Types with several jobs were split**, such as `rollout.Leader` and [the cache's `Copy`](cache.md#the-parts-of-a-copy).
- **Durations that depend on each other stand together** in `internal/fleet/timing.go`, and the compiler checks their
  relations.

## What was deleted

An optimisation had to show a gain on real processes that justified its code.

| What | Last commit that has it | What its removal cost |
|---|---|---|
| [Drafts](drafts.md), which sent chunks while a build was still being hashed | 938f897 | 3.5 s on a manual `ship` that takes 5 s to read its program. Nothing for commits. |
| [Forewarning](slowest-commit.md#reading-ahead-without-a-message), a message that told hosts when their wave would open | 60ad6df | No time: Corvane's simulated p99 went from 299.6 to 299.4 s. Hosts verify a large build when it is staged instead. That verification may be 5 minutes old, and not 2 s, which [P2](../docs/GUARANTEES.md#p2-only-verified-bytes-run) now states. |
| [`Hasten`](cache.md#hashing-the-needed-build-first), which hashed the needed build first after a restart | 7ebc17e | 0.3 s with two builds of 300 MB on one core. |
| [Raw system calls and batching under TLS](one-port.md#measured-on-a-real-fleet-and-removed) | 1e304b2 | About 9% more CPU and 1% more time. |
| Raw system calls in the cache | 6fe7ff4 | Nothing that could be measured. |
| [Our own encoder of metrics](metrics.md) | e76695f | 2 to 3 ms at each start of the binary. |

One candidate stayed. [Freezing a draining program](drain.md) before killing it saves about 1.5 requests in each such
switch, and P3 allows none to fail.

## The names

Older commits, and some journal entries, use the words on the left.

| Before | Now |
|---|---|
| ledger | `state`, the replicated state |
| tally, census | `aggregate`, reports |
| switchover | `reconcile` |
| keeper | `supervisor` |
| depot | `cache` |
| compare, inquiry | `analysis` |
| swell, apart, planted, pairs (the packages) | `load`, `multihost`, `mutation`, `delta` |
| roster, seal | member list, signature |
| secured | durable |
| amnesic | may have lost entries |
| roll call | attestation |
| bulletin | broadcast state |
| herd, hush, hesitation | fan-in, ack interval, jitter |
| door, crew, lane | rack gateway, gateway group, stripe |
| lobby | admission queue |
| faltered, snag | failed, host error |
| the store's tender | worker |
| the sandbox's supervisor | reaper |

Before the first release, these words had come to mean two things, and one of the two was renamed:

| Before | Now |
|---|---|
| the supervisor's launcher | starter |
| a restarted controller's floor | catch-up point |
| a verdict's witnesses | accusers |
| `launcher.Link`, `consensus.link` | `launcher.Client`, `guardcall.Client` |
| `Relay.Link`, `Relay.Unlink` | `AddLeader`, `RemoveLeader` |

*Grant* keeps its two meanings, since one is a released message and the other a key of the access file.

## A wrong guess

Words that cross packages were replaced by a script (e76695f), on the assumption that each had one meaning. Several did
not. The script turned the lab's `--door` flag into `--rack gateway`, turned ordinary English doors into rack gateways,
and wrote paths such as "replicated state/commits.go". The tests passed, because it had changed them to match. Every
file then had to be read by hand, and `internal/docs_test.go` now checks what the documents cite.

## A newcomer's trial

A reader who had not seen the project was given a fresh clone, without its history, and five minutes.

**Finding where a change belongs.** The README led to the table in [CONTRIBUTING.md](../CONTRIBUTING.md), which named
the right file for all three changes. None of the changes was actually made.

| Change | Files to edit | Stumble |
|---|---|---|
| A gRPC health check | `health/health.go`, `supervisor/health.go`, `api/fleet.proto`, `servicefile/keys.go`, `fleet/service.go`, `docs/SERVICE-FILE.md` | A search for the field `Http` missed, as it is `HttpPath`. The table now names the message. |
| A rule for a wave's hosts | `rollout/wavehosts.go` | The table and the file both said that eligibility belongs in `chooseWaveHosts`. But a trial's peer joins a wave without it, so a rule that excludes hosts would have leaked. Both now say so. |
| An Azure Blob store | `store/backends.go`, `cli/roles.go`, `store/bucket_test.go`, `docs/CLI.md` | None. |

**Reading comments.** Lines of comment were drawn at random from `internal/`, tests excepted, and each whole comment was
read without its code. The first five were understood at once, though the one on `history.Phase` was vague. Of 40 more:

| Grade | Count | Packages |
|---|--:|---|
| Understood at once | 27 | |
| Needed a second reading | 11 | `consensus` (2), `state` (2), `aggregate` (2), `reconcile`, `transfer`, `lab/world`, `lab/history`, `lab/scenario` |
| Not understood | 2 | `swarm`, `lab/explore` |

Most of the 13 used a word that is defined elsewhere, or a pronoun with no clear subject. They have been rewritten. They
were only a sample, so about a third of the other comments are probably as hard, and nobody has graded the new wording.

**Words.** The glossary lacked *grant*, *trial*, *peer*, *piece*, *stripe*, *neighbourhood*, *witness*, *mark*, *fence* and
*the fleet's time*, and had only one of the two meanings of *floor*. It has them now. *Testimony* and *stride* are
explained where they are declared. In `transfer`, a `trackedBuild` was called `h`, which elsewhere is a host.

## What it did to size and speed

The aim was a product and a lab that are both clearly smaller. **That was missed.** These are hand-written lines of Go outside
tests, with the lines that are neither blank nor comments in brackets.

| | Before, at 6b88475 | After, at 19f9540 |
|---|--:|--:|
| The product | 39,655 (32,595) | 41,385 (33,276) |
| The lab | 23,540 (19,771) | 23,554 (19,512) |

The deletions were real, but whole sentences are longer than riddles, types that were split need more declarations, and the
shared drivers do what the lab's short copies had left out. A pass that did nothing but look for duplicates and dead code
removed 114 lines. A clear cut would have meant dropping a feature that users have.

It is no slower than 11320ea. Medians, with the worst run in brackets:

| | 11320ea | 19f9540 | How |
|---|--:|--:|---|
| nine-regions, `staged_s` | 19.24 (21.61) | 19.01 (19.35) | three alternating runs on 32 quiet cores |
| nine-regions, CPU s/GB | 13.2 (19.6) | 15.4 (15.4) | the same; this is what removing the raw system calls cost |
| peak-commits, p99 | 59.6 (63.3) | 59.4 (64.3) | old and new in turn on four machines of 8 cores, which were too few for the scenario |
| corvane.yaml's commits, p50 and p99 | 243.6, 297.4 | 233.5, 293.6 | simulated on a hundredth of the racks (`scripts/shrink.sh 100 commits`) |

At 19f9540 all 17 planted bugs were caught, and 53 scenarios passed. The two that ship 10 GB did not fit the machine's disk, and
the soak, `stragglers`, the whole of corvane.yaml and the scenarios for separate machines were not run. Four more large ones passed at 737a6e8.
Two of 10,960 seeds of `explore` failed, and
[both were mended](one-simulator.md).
