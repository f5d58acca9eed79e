# Builds from a team's own CI

## The problem

A new user's verdict was to adopt `ship` and not the main job: they would not move their builds, and a shipped build has no commit, so it
loses `where`, trains, canaries and reverts.

## The design

A published build is one more result of a commit, like a builder's. [The judge](one-judge.md) derives everything from results, so arriving late, twice
or out of order needed no code. Only three things differ, all because Fleetwave cannot ask for a build: an entry's parent is the nearest earlier
commit that has one, nothing is built ahead without a suspect, and the train does not wait for a commit that has not been built.

## Choices

- **A build whose commit has not been seen.** We could have kept it in the log until the commit came. But a pull request's commit never does, and
  its job should get an error. So the command waits, and builders say when they last read the branch. A commit that is still unknown 3 s after a fresh
  reading is not on the branch. While no builder can read it, the command goes on waiting and says so.
- **The build is recorded after its upload,** and only checked before. Otherwise a job that died in between would have tied its commit to bytes that no
  store has, and a second job, whose bytes may differ, would be refused.
- **A trial beside a build that is not the parent's bars nothing.** Our first version barred the suspect, since its build is surely bad. But a barred
  build can have no second trial. With builds that finish out of order, the parent's often comes a moment too late, and the culprit would then never be
  reverted. Waiting for the missing builds before any trial would have delayed the naming by 20 minutes for a team that builds only some commits. Now the
  candidates are named at once, the build stays held back, and each build that arrives narrows them down by another trial.
- **Fetching a base is a flag.** Whether a download and a small upload beat a whole upload depends on the two directions of the CI machine's link, which
  the command cannot know without trying both.

## What it costs

The target was a p99 within 10% of that with Fleetwave's builders, on a day with no bad commits. The lab's stand-in CI runs the real command,
one job at a time on each builder's machine. With 72 hosts and 50 commits, in alternate runs on a quiet machine of 32 cores:

| | p99 of each run | From built to ready |
|---|---|---|
| `good-day` | 35.8, 36.2 and 36.4 s | 0.95 to 1.07 s |
| `good-day-ci` | 37.2, 37.3 and 37.4 s | 2.02 to 2.10 s |

    sed 's/count: 400/count: 50/' scenarios/good-day-ci.yaml >short.yaml
    sudo bin/fleetwave-lab run short.yaml --out out/ci --data /dev/shm

That is 3%, so the product was not changed. One pair of 80 commits on a busy machine gave 36.8 and 37.2 s. Nobody has run all 400.

The second that is lost lies between the end of the build and its being ready. A builder fetches its base while it builds, whereas `publish` starts only
afterwards, and must first connect. We expected a job with no base to be slower still, but one run gave 36.6 s, and 1.54 s from built to ready.
Sending 20 MB to a store nearby is quicker than updating a base and indexing it. We did not look for the size at which that turns.

The comparison favours CI in one way: its job starts at the merge, and a builder must first poll the branch.
