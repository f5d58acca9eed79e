# Canaries without labels, and knowing when they are too few

On a busy day with five bad commits, a service with no canaries and no holds took 3,691 s for its slowest 1%, and the same with them 1,256 s (0.4.0's simulator).
But the file that `init` wrote had neither. Canaries needed a label, a label needs a token of its own, and nothing said how many to have.

## Choosing a share of the hosts

The choice must be the same on every controller and in `plan`. It must also be steady, since a change of canaries cancels their runs.

| Option | Verdict |
|---|---|
| Record the choice in the log | It needs a command, a rule for restores, and a way for `plan` to guess it. A function of the hosts needs none. |
| The oldest hosts | Steady, but every service would choose the same few, and those stand in the same racks. |
| Each host by itself, if its hash is under the share | Steady, and cheap. But a small fleet may get none, and a large one thousands. |
| One from each region in turn | A small region would consist of canaries. |
| **Divide the number among the regions by size, and take the hosts with the lowest hash of service and number** | Chosen. A host that joins or leaves changes about one other. |

One figure had to suit 20 hosts and 120,000. So a percentage gives two groups at least, which a round needs, and 64 at most, since a goal has room for no more.
At 120,000 hosts, `10%` is therefore 128 hosts. A share comes from the first stage only, because a canary runs commits that have passed no gate.

Canaries are out of the count, and only a rule in the service file may take a host out. So they are not a default of the product, but a line of the file that `init` writes.
That file has no source until its author gives one. Commenting the line out as well would have left most authors without canaries, so a share is allowed without a source, and does nothing.

An older leader would ignore the share, and read the empty selector as all hosts. So the key is refused until the state has version 4. A new fleet gets there about a second after its
first election, and the first script for the key met that refusal.

## Saying how many would do

The leader counts the merges of the last half hour, and takes the median times of builds and runs. A service's *load* is the number of its commits that are merged during one build, or one run.
Builders and canaries are too few below the load, and 1.5 times the load is advised. That factor comes from a model of the planner, which needed it to stay near its floor.

| Day (simulated) | Places for each unit of load | Slowest 1%, s |
|---|--:|--:|
| 40 builders, 24 groups | 1.5, and 1.3 to 2.1 | 1,020 to 1,300 |
| 10 builders | 0.4 | 1,474 and 1,480 |
| 6 groups | 0.3 to 0.5 | 1,543 and 1,894 |
| `rough` with the 10 s bake of `init`, and 10 groups | 1.3 to 1.7 | 1,804 and 1,850 |
| The same with 20 groups | 2.6 to 3.3 | 1,048 |

The ranges are for runs of two bakes and of one. The fourth row was a wrong guess twice over. `init` first gave 10%, which is ten groups of a fleet of 200, and now gives 20%.
And `doctor` is silent there, although the promise is missed by a little. The load counts one run for each commit, and nothing for the rounds of bad ones. The rule should count those, and does not yet.

Three things keep it quiet where it would be noise. Builds of under a minute are left out, since a search by halves is then quick.
Commits that arrive in one push count once. And a service with less than one merge in a build's time is not told to have canaries.
