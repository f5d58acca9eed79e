# The planner

## The problem

[Probes](thirty-minutes.md) only said where to look. Each fault was still confirmed by its own tree and its parent's, and no later fault could show before the line had been built again without it.
That is a build and a run for each fault, so ten an hour were the limit. `scenarios/days/rough.yaml` has 18, and twelve flaky builds.

## The design

- **A failed probe makes a suspect.** Its round begins at once, in its place on the branch, without the other suspects. The rules for rounds, holds and reverts are as they were.
- **One score chooses the trees** (`internal/control/planner`). A tree is worth what it adds to each commit's chance of being in a tree that passes.
- **A commit that has only failed to build cancels nothing.** Later trees that have it go on, and more are begun if such failures have usually been accidents.
- **A round gets both builds of a builder.**
