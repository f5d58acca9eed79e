# Builders: whose fault is it?

A builder watches a service's git branch, reports new commits to the controllers, and *claims* commits to build. A claim
is a lease, which lapses unless the builder renews it.

Builders do not know of each other, and keep only caches. That leaves three things to get right.

**Racing to report a commit.** Each builder polls with `git ls-remote`, and the controllers take commits only after the
head that they have. A builder reads that head *before* it fetches. The other way round, a commit that another builder
reported in between would look like one that a force push had removed. Two odd shapes needed rules:

- After a careless `git pull` the known head is a second parent, and the first-parent line has commits that do not
  contain it. Queued after it, they would be said to carry it. So the line starts at the merge, which lists them.
- A branch that is wound back has no new commit, but the fleet may be running what was removed. The first version
  reported only the removal. Now the tip is queued again.

**Blame.** A failure that is reported bars a commit; one that is not only lets the claim lapse, and costs a retry. So
the commit is blamed only for an exit status, a timeout, or a missing or unshippable output, and only while the claim
still stands: a builder that was frozen wakes to a timeout that means nothing. A full disk or a failed fetch is the
builder's. A command that is killed from outside (the kernel, out of memory) is the builder's the first time and the
commit's the second, or it would be retried for ever.

**Leaving nothing behind.** `PR_SET_PDEATHSIG` reaches `sh` but not the compiler that it started. So each command's
process group is led by a one-line guard that waits on a pipe from the builder, and kills the group when that closes.
`TestABuildDiesWithItsBuilder` kills a builder and waits for the grandchild to go. A process that calls `setsid` still
escapes that guard, so builds have since moved into a [sandbox](sandbox.md).

A checkout keeps what `.gitignore` names, so builds are incremental. The output is removed before each build, and a
checkout whose build was cut short is made anew, because a half-written object file looks up to date.

**Limits.** With `--build-user`, git runs as that user inside the checkout, and an output that is a link out of it is
refused. At first a process that escaped its group could swap the output after that check; now every read stays inside.
Webhooks are plain HTTP: they only bring a poll forward, but GitLab sends its token in the clear, so put a TLS proxy in
front. Submodules and LFS are left to the build command.

**Found in the first run with faults** (14 commits; a builder killed, one frozen, the leader killed). Every commit
arrived and the culprit was named. But the frozen builder had two calls waiting for work, was given two commits, and
sat on both for 4 s. Now one job asks at a time.

**Damage before the hash.** `chaos` (seeds 9111 and 9202) flipped bits in a builder's output after the build had written
it and before it was hashed. The builder had it signed, and every check after that agreed that these were the right
bytes. I first called this outside the promises, since builders are trusted. But trusting a builder is not trusting its
disk, and this is the one place where a flipped bit reaches every host. The options:

| | |
|---|---|
| Spare the output in the fault | Changes the test, and nothing for a user. |
| Build twice and compare | Needs reproducible builds, and doubles the builders. |
| A file of checksums in a fixed format | Build tools differ in what they record. |
| **A command, `source.verify`, run after the hash** | Kept. Damage before the hash is still there for it to find. |

It could run beside the upload, and save its own time. It runs first, so that damaged bytes are never signed. A service
without it is as exposed as before. `damaged-output.yaml` had eight starts of damaged payloads before, and has none now;
each of its commits took 10 s longer, to be built again.
