# A build starts clean, and warm

## The problem

Every figure so far used a build that sleeps. With real projects, three costs were the builder's own. It removed and wrote a whole tree for each build, which took 28 s for 300,000 files where
`git checkout` in a kept tree took 0.6 s. A second job had another path, so ccache and Go missed. And each service had its own mirror and poll, so 200 services on one repository kept three cores busy while idle.

Keeping what a build *made* is no cure, since every rule that was tried gave wrong programs. `hazards_test.go` has those cases.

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
- **A restart, a change of `.gitattributes` or any error means a new tree.** Only a new tree's failure blames a commit. Where a whole tree takes over 3 s, one spare is written ahead.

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
Other jobs get `checkout-1` and so on, still over kept sources. Incremental builds need the first path, so they take it in turn, and an audit can then delay one.

## One mirror

Services share a mirror if their addresses are the same text, login included. Anything looser would let a service read what only another's token opens. The folder's name is a keyed hash, since builds can list it.

Sharing the poll was not enough: each service would still run three git commands for each commit. Those answers depend only on ids, so they are asked once.
Three failures used to delete a mirror. Now `git fsck` must also find damage, or one service that asks for a pruned commit would stop the builds of all.

## Submodules and Git LFS

`submodules: true` was the first plan. But any commit can change `.gitmodules`, and could name another team's repository, which the builder's SSH key opens, or the path of another mirror.
So the service file gives each address. Git LFS is fetched in the mirror, where no `.lfsconfig` is read. Both are written anew for each job, and not kept under the overlay.

Installing `git-lfs` for the test showed an old bug. Its filter ran in every checkout and left `.git/lfs/objects`, which is taken as the sign that the build has fetched. A compressed pointer then shipped.

## Who takes whose job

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

These are from `bench/builds.py`, on tmpfs and on about three cores of a busy machine. Each ran once, so ratios are better than seconds.

| Step | Measure | Before | After |
|---|---|--:|--:|
| Removing old trees in the background | The builder's time, 150,000 files, with `plain_checkout` | 13.4 s | 6.6 s |
| That, and kept sources | The same, 300,000 files | 27.6 s, or 46 floors | 1.05 s, or 1.2 floors |
| One path | The builder's time for the fix after a broken commit in C, over that for the edits before and after it | 4.3 | 1.5 |
| One mirror and poll | An idle builder with 200 services, and its git server | 3.0 cores | 0.022 cores |
| One fetch, and asking git once | Their further CPU time for a commit to one of those | 11.5 s | 0.3 s |

The floor is `git checkout` and the build in a kept tree. What is left of it is git's look at every inode, which is kept because it mends a tree that somebody has touched. At a load of 300 the builder took 4.3 s, and that was 1.2 floors again.
The third row compares one binary without and with `--build-user`, side by side, against the median of seven steps around the fix that reuse the cache. The last two rows are from a script of 200 services with `paths`.

## Three suspicions

- **An object of Git LFS that was never pushed** counted as the builder's trouble, so its commit was tried for ever. It is now the commit's fault, as an unpushed submodule is. That takes the repository's word about that very object. A 404 for the whole request is what a forge answers to a wrong login.
- **A submodule's mirror was never repacked,** because its fetch returned before `git gc --auto`. Four fetches left three packs where the limit was one. Its folder was always removed with its last service.
- **Failed audits are counted by service, and not by build.** That is right. On a busy branch each audit is of another build, so a count by build would never reach two. Two accidents in a row are no likelier with two builds than with one.
