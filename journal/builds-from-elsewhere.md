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
