# A build starts clean, and warm

## The problem

Every figure so far used a build that sleeps. With real projects, three costs were the builder's own. It removed and wrote a whole tree for each build, which took 28 s for 300,000 files where
`git checkout` in a kept tree took 0.6 s. A second job had another path, so ccache and Go missed. And each service had its own mirror and poll, so 200 services on one repository kept three cores busy while idle.

Keeping what a build *made* is no cure, since every rule that was tried gave wrong programs. `test/bench/builds.py` plays those cases.

This was first built in 0a591e6a, which was set aside. The figures are of that tree, except under "Bringing it back" and "Measured again".

## Kept sources

| Option | Why not |
|---|---|
| Keep the tree, and run `git clean` | A build can change a source and put its time back, or leave hooks and attributes in `.git`. |
| A reflink copy | 14 s, and 8 s to remove, against 20 s for a checkout. The cost is inodes, and not bytes. |
| A btrfs snapshot | As fast as an overlay, but few builders have btrfs. |
| A sparse checkout of `paths` | A build that reads outside them would change. |
| **A tree that only git writes to, under an empty overlay** | It needs root. Other builders write a whole tree, and remove it in the background. |

- **The trees belong to the branch, and not to a service.** Otherwise 200 services with two jobs would keep 400. They are owned by a user of the repository's own, and an id-mapped mount shows them as the service's.
  Making them writable for all was the first idea. That changes the modes in every archive that a build packs, and `chmod` fails.
- **The mount lives in a namespace of one thread.** A crash leaves nothing mounted, and the builder reaches in through a descriptor. A mount without any namespace cannot be copied into each command's before Linux 6.15.
- **The one path is that of the old first checkout,** so caches stay warm through the upgrade, and programs keep their bytes.
- **An output is moved out of the upper folder.** Any of its files that came from the commit are copied up first. So a store that is down holds no tree.
- **Git would read every file again** under the overlay, since owners and inodes differ, and `git diff-index` would call them all changed. `core.checkStat=minimal` mends that.
- **A stopped job finishes its checkout.** Otherwise each preemption would cost a whole tree.
- **A restart, a change of the top `.gitattributes` or any error means a new tree.** Only a new tree's failure blames a commit. For a large tree, one spare is written ahead.

**Old times were a trap.** Tree A has version 1 of a file, tree B builds version 2, and then A builds version 1 again. The file is now older than what a cache in `$HOME` has made of version 2, at the same path.
The manual warns against such caches, but they were right while every file was new. So a file that has differed in *any* tree is written again.

**What it costs.** The checkout is a mount of its own, so a hard link from `$HOME` fails, and a daemon outside sees an empty folder. `source.plain_checkout` gives the old kind. A user namespace would give builders
without root the one path too. It was not tried, since root's files then seem to be nobody's, which breaks `sudo` and `ssh`.

## One path was not safe

The first version showed every job the one path. In the benchmark a sound Cargo commit then failed: its sccache client had reached the other job's server, which compiled its own view of that path.
Bazel would be worse, and needs no daemon for it. It keeps its outputs in `$HOME` under the hash of the path, so one job could ship the other's program. Tools rightly assume that one path, under one home, is one tree.

| Option | Why not |
|---|---|
| Document it | The default must be right. |
| A `$HOME` for each job | The second job is cold again. |
| An overlay on `$HOME` | Its lower layer would change under it. |
| Look for Bazel's and Poetry's files | The next tool is missed, with a wrong build. |
| **Share the path only while `$HOME` has nothing but known caches** | A tool that is not on the list only costs time, as before. |

Jobs must also have networks and `/tmp` of their own, which takes `--build-user`. A commit may bring a new tool, so `$HOME` is looked at again afterwards, and builds that shared a path are then repeated.
Other jobs get `checkout-1` and so on, still over kept sources.

## One mirror

Services share a mirror if their addresses are the same text, login included. Anything looser would let a service read what only another's token opens. The folder's name is a keyed hash, since builds can list it.

Sharing the poll was not enough: each service would still run three git commands for each commit. Those answers depend only on ids, so they are asked once.
Three failures used to delete a mirror. Now `git fsck` must also find damage, or one service that asks for a pruned commit would stop the builds of all.

## Who takes whose job

This rule was not brought back, since [the planner](planner.md) now decides that.

In a burst of six commits that changed a shared header, the newest queued for 111 of its 236 s, because a claim that was once the newest never yielded to its own service. The plan was that the head always
takes a job, while the oldest finishes. A small model showed that this *loses* when commits never pause: one job restarts for ever, and builds end in step. These are seconds from merge to built, for the slowest 1%.

| Commits, build, jobs | Never | Always | **If the head gains more than the others lose** |
|---|--:|--:|--:|
| A burst of six, 120 s after builds of 5 s, 2 | 236 | 130 | 130 |
| Every 5.8 s, 30 s, 2 | 54 | 59 | 48 |
| Every 5.8 s, 300 s, 2 | 571 | 621 | 490 |
| Every 5.8 s, 300 s, 8 | 480 | 477 | 440 |
| Every 5.8 s, 300 s, 24 | 368 | 377 | 364 |
| Every 100 s, 300 s, 2 | 535 | 553 | 440 |

Only the newest running job may yield. Its commits lose what they have waited, and the head gains what is left of the oldest build. That is guessed from the last build, and two guesses for an overdue one failed.
"As long again as it has run" threw half-done work away whenever a build was a second late, and gave 610 in the third row. "As long again as it is overdue" never fired in the burst. Twice that does both.

The product's own queue was then run by `fleetwave-lab sim`, on `good-day` and `bad-day` with 27 hosts, 200 commits 5.8 s apart and builds of 60 s. The slowest 1%, from merge to healthy, went from 127 to 108 s with two jobs, and from 105 to 101 with four.
With bad commits and four jobs, one seed went from 276 to 240, and another from 238 to 240.

Services took turns, so a commit to one that had just been served waited for all the 200 that a shared library had changed. Commits now take turns too, so the large change gets every other job, and cannot starve.

## What each step gained

These are from the benchmark, on tmpfs and on about three cores of a busy machine. Each ran once, so ratios are better than seconds.

| Step | Measure | Before | After |
|---|---|--:|--:|
| Removing old trees in the background | The builder's time, 150,000 files, with `plain_checkout` | 13.4 s | 6.6 s |
| That, and kept sources | The same, 300,000 files | 27.6 s, or 46 floors | 1.05 s, or 1.2 floors |
| One path | The builder's time for the fix after a broken commit in C, over that for the edits before and after it | 4.3 | 1.5 |
| One mirror and poll | An idle builder with 200 services, and its git server | 3.0 cores | 0.022 cores |
| One fetch, and asking git once | Their further CPU time for a commit to one of those | 11.5 s | 0.3 s |

The floor is `git checkout` and the build in a kept tree. What is left of it is git's look at every inode, which is kept because it mends a tree that somebody has touched. At a load of 300 the builder took 4.3 s, and that was 1.2 floors again.
The third row compares one binary without and with `--build-user`, side by side, against the median of seven steps around the fix that reuse the cache. The last two rows are from a script of 200 services with `paths`.

## Bringing it back

Meanwhile the builder had gained [submodules and Git LFS](submodules-and-lfs.md) of another design. Those stay, and are written under the overlay for each job. A kept tree notes whether it can have any, since
looking for them lists all files twice. Their mirrors lie in the repository's folder, whose login they are fetched with.

**A poll that names its branch.** `git ls-remote PATTERN` filters on the client, so five services on 10,000 branches took 40 Mbit/s while idle. Sharing the poll would have left a fifth of that.

| Option | Verdict |
|---|---|
| Poll by fetching into the mirror | It holds the mirror's lock, brings commits without their tags, and a hung server would meet a fetch's patience of up to 30 minutes. |
| Speak git's protocol ourselves | That is a client for each of HTTP, SSH and helpers, with their logins. |
| **A fetch that names its branches and then declines them all, read from git's trace** | Chosen. A trace is no promised format. So a branch that is not in it is looked up in the whole list, and a change of format costs only bytes. |

**A shared mirror can have a commit without its tag,** if a service with `tags: false` has fetched it. So each kind of fetch has its own ref, and a build that sees tags needs its commit to be under that one.

**What changed on the way:**

- An output leaves its checkout as soon as it has been verified. A round's control used to hold a tree until the other build had ended, and each further tree is a whole checkout.
- A file that must be written again is simply deleted, and git restores it. The same handles a `.gitattributes` in a folder, which used to cost the whole tree.
- A spare is written for 20,000 files, and not for a checkout that took 3 s. On a busy machine any test could have started one in the background.
- The id-mapped mount is removed once the overlay has it. Through it, only the sandbox's other mounts kept a build from writing to the kept tree.
- A build that has shared its path with an unknown tool is repeated within its claim, and not by way of a setback.

**A wrong guess: that nobody makes hard links from `$HOME` without a fallback.** One of our own checks does, and failed at once. An upgrade would have turned such a service's every commit red.
To repeat every failed build in a plain checkout would double the time to find a bad commit. So only one whose output has the words for EXDEV is repeated. If that reading is wrong it costs one build, and decides nothing.

**A probe on an old base** cost 33 s in 300,000 files, where a commit cost 0.8 s. Its 100 commits were undone one by one, and each merge listed the whole tree for its attributes.
With runs of commits undone at once, and the attributes found by a diff, it took 0.9 and 1.2 s beside 0.7 to 1.2 s for ordinary commits. That was one run on four busy cores, and the two changes were not timed apart.

## Measured again

These are from `test/bench`, on an otherwise idle machine, with files in memory. The versions ran in turn, three times each, and "before" is 54ea5daf. Builders had `--build-user` unless a row says otherwise.

| The builder's median | Before | After |
|---|--:|--:|
| An edit in 300,000 files, on 8 cores | 16.1, 16.6, 16.3 s | 0.66, 0.80, 0.76 s |
| That over the floor of 0.4 to 0.6 s | 34, 28, 34 | 1.47, 1.89, 1.72 |
| The same without `--build-user`, in a later series | not run | 1.29, 1.27, 1.46 |
| Idle with 200 services, with its git server | 1.95, 1.99, 2.06 cores | 0.021 cores each time |
| Their further processor time for one commit | 9.4, 9.4, 11.0 s | 0.44, 0.41, 0.41 s |
| In C, an edit of the files of 100 commits before, over an ordinary edit | 5.6, 5.3, 1.1 | 1.62, 1.45, 1.72 |
| In C, from merge to healthy for the fix after a broken commit | 3.9, 3.3, 2.8 s | 1.3, 1.7, 2.0 s |
| Wrong builds among the hazards, in C and Go | one in each run | none |

**The monorepo misses its target of 1.5 with `--build-user`.** Git's own checkout is the floor. On top of it come about 0.17 s for the build command's sandbox, most likely for starting pasta, and 0.04 s for the rest.
To beat the floor instead, `git read-tree -m -u` was tried, and took twice as long as `git checkout`. An index of version 4 saved a tenth and a split index a fifth, but not every build tool reads those.
The next thing to try is to start the network while git works.

**The old base misses its target of 1.5 in two runs of three.** It costs about a second more than an ordinary edit, and the cause was not found. Before, it depended on which path the job happened to get.

## A day of libgit2

`test/bench/replay.py` merged the 34 commits of libgit2's busiest recent day, up to 3611bf5cc, on average 5.8 s apart, with two commits that do not compile among them. The build was CMake, Ninja and ccache, and
nothing was tuned for it. One builder with two jobs shared four cores with the fleet and with tests, **on a busy machine, once**. So the times are only a rough guide.

From being seen to being live, sound commits took 41 s at the median, 55 s at the 90th percentile and 60 s at most. Both bad commits were held, and no other. The last build had the same hash as a clean one made without ccache.
A warm build took 9 to 15 s, and up to 40 s beside others.

Six runs on an idle machine, three of them of the version before, gave no figure. The script waited for the reverts, which come only after ten minutes, and ran into its limit. It no longer does. That comparison is still to be made.
