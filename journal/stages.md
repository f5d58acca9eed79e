# Stages share one service and one goal

**Problem.** Region by region, with hours in between, does not fit into a rollout of 45 minutes. A bad build must still leave every
region in one step, and its bytes must not travel once for each region.

**Design.** A service keeps a list of good releases for each stage, and a rollout is for one stage. The goal gives each stage an
assignment and a permit group. The dry run that finds which permits to outwait therefore covers a withdrawal from several stages
unchanged. The goal has every member fetch the builds that are on their way, so the swarm is unchanged too. Hosts needed one new thing:
an assignment can name its own good releases, since a cut-off host must not start a build that only an earlier stage has run.

**Options that were rejected on paper.**

- *A chain of services*, each taking the successes of the one before. It would allow rollouts in several stages at once. But secrets,
  roles, bars, builds and swarms all belong to a name, and a withdrawal would have to drain the permits of several services for one entry.
  The price of the chosen design is that a service still runs one rollout at a time.
- *A strict queue at each gate.* A busy branch and a gate that is shut for a weekend would queue hundreds of builds on every disk.
- *Only the newest at each gate.* With a soak longer than the gap between rollouts, nothing would ever pass. So the two oldest stay, and the
  third place goes to the newest.
- *Going on after a verdict in a later stage.* The train would bisect in the first stage, which has just shown that it cannot see the fault,
  and would then blame and revert an innocent commit. So the train is frozen, as after any undone success, and a commit is blamed only if its
  parent has run in every stage.
- *Checking windows in the replicated state.* Controllers with different time zone data could then disagree about an entry.

**What failed.** `chaos --stages --seed 4` found one epoch that the API showed with two different waves. An early wave had grown to the whole
stage, so the last wave had the same assignments and no new epoch. The last wave's goal now leaves out the stage's own assignment.

**What was measured.** Only correctness: by `explore`, by `chaos --stages` and by the example's test. Times and bytes were not.
