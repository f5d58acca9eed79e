# Builds that start from an earlier one

**This was built in 0a591e6a, which was set aside, and has not been brought back.** The product has no `source.incremental`. Its audits need rules in the leader, which was being rebuilt.
One fault was also left: a project that stamps its builds fails its first audit, and the clean build then restarts it. So reproducibility must be checked before the first warm build ships.

## The problem

[Kept sources](workspaces.md) and a cache leave what no cache covers: configure scripts, build scripts, links, and Bazel's analysis. By `bench/builds.py` an edit of one file took 10 times as long as in a kept
tree for C, and 54 times for Bazel. But every rule that was tried for keeping outputs gave some wrong build. An input that the build file does not name defeats them all. So a service must ask for it.

## What a snapshot is

| Option | Verdict |
|---|---|
| One kept tree for each job | A failed, stopped or out-of-order build spoils it. That was 0.1.0, and shipped wrong builds. |
| A copy for each build | A copy of 300,000 files takes 14 s even with reflinks, and a server cannot follow it. |
| A layer for each build | Layers must be merged in the end, by root, from files that a commit wrote. A server cannot follow those either. |
| **A clean build is frozen, and warm builds share one overlay on it, in turn** | Chosen. Nothing is copied. A build that fails or is stopped loses the overlay, and the next starts on the clean build again. |

A tree with a kept server is never frozen, since the server writes to it. Audits supply the frozen ones. Without overlays every tree is used up by a failure.

The rules:

- A snapshot must have no commit that the new tree lacks. The first rule was "never one that left commits out". On a branch that always has a held commit, no snapshot would then ever advance.
- Only edits of plain files are built warm, and none of a build file. An added header can hide another, and `make` keeps the object of a deleted file.
- The source section must be the same, and so must the times of the folders on `PATH`.
- `.git` is made anew but for its index. The output is removed, and tracked files that the last build changed are put back. A snapshot with a file from the future is passed over.
- Rounds, probes and retries are clean. A warm build that fails is repeated clean in the same claim, and only that result is reported.

## Audits

The first design had each builder audit its own builds. A builder that restarted would forget one, and on a quiet branch a wrong build would then run for ever. So the leader hands audits out, for as long
as the newest build is unconfirmed, and a lost one is simply due again. A fault stays in the tree, so the newest build shows the earlier ones' too.

A difference turns the mode off, ends a rollout of a warm build, keeps warm releases at their gates, and puts the stable commit back in the queue. The train then ships its clean build like any other.
Nothing is barred, since nobody knows that the build is bad. A build that is not reproducible fails its first audit. A second clean build could tell the two causes apart, but the mode must go off in both.

## `confirmed`

Canaries and prefetching already start on a build that is still being stored, and the train takes only the result that the builder reports. So this form needed no new state. The builder publishes the warm
build, goes on with the clean one, and reports that. With the same hash the canaries' run counts. With another it counts for nothing, and the clean build has a run of its own.

It hides the lesser of one bake and the time that the warm build saves. It is no default, because it builds each commit twice, and uploads twice where builds are not reproducible.

## Figures

Each is one run, on a machine of 32 cores whose load was between 80 and 760. Builder and floor were timed in turn, so their ratio means more than their seconds.

### Generated projects

These are medians of `bench/builds.py --source 'incremental: true'`, for edits of one file. The builder was root, without `--build-user`, and an audit could still share its path with a warm build.
It now may only under `--build-user`. The fleet, the builder and the first audit shared one core, but for Bazel.

| | Floor | Builder | Target | Clean builds, over the floor |
|---|--:|--:|--:|--:|
| C | 1.50 s | 1.88 s | 2.75 s | 10.2 |
| Cargo | 1.56 s | 2.71 s | 2.84 s | 2.3 |
| Cargo, with sccache's socket in the checkout | 2.93 s | 3.10 s | 4.90 s | |
| Maven | 32.8 s | 27.8 s | 49.7 s | not run |
| Bazel, with `keep_server` | 2.71 s | 1.82 s | 6.42 s | not run |

The last column is from before kept sources. The 54 above is from an earlier form of this benchmark. A builder cannot beat the floor, so the last two rows show only that the gap is within the noise.
Bazel without a kept server, and the gain of `confirmed` with real bakes, were not measured.

On a small C project, every hazard gave the right build but the untracked input. That one ran for 4 s and for 10 s, with `audit_every: 5s`. With `confirmed` it never shipped.

### Commits of curl

`bench/replay.py` merged the 100 commits up to 666925e6, at the reference day's rate. That is ten minutes of such a day. The build used CMake, Ninja and ccache, on one builder with two jobs and about three cores.

| `source` | First build | Builds | Median build | To healthy: median | 90% | 99% |
|---|--:|--:|--:|--:|--:|--:|
| Default | 90 s | 14 | 47.0 s | 135 s | 174 s | 199 s |
| `incremental: true` | 79 s | 23 | 40.7 s | 62 s | 130 s | 178 s |
| Also `clean_on: ["!tests"]` | 70 s | 74 | 1.9 s | 7.5 s | 70 s | 101 s |

**Untuned, the mode gained nothing: not one build was warm.** So the first two rows most likely differ only by the load. Forty of the commits add a file or edit a build file, 38 of them under `tests`.
The guess was that the other 60 would be warm. But seven commits arrive during one clean build, and one of them nearly always calls for the next.

At that point no setting could exempt an added file. Now `!` in `clean_on` does, and so does `paths`. The third row is therefore tuned, by one line. Both of its audits passed, and its last build equalled a clean one.
Its slowest commits still wait for clean builds.

## What went wrong

- One edit of the Cargo project took 21 s, during an audit. The likely cause is that the benchmark had sccache's socket in `$HOME`, so that the audit's server compiled its own tree at the same path. The socket is now in the checkout. With `--build-user`, each job's loopback is its own.
- An upload's turn lasted until its job had ended. With `confirmed` it would have lasted through the clean build.
