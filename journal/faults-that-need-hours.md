# Faults that need hours

## The problem

Each rollout restarts the program, so on a busy branch a leak never fires until commits stop. In the reproduction, commit 2 crashed after 20 s, four more succeeded, and then
every host crashed and fell back to a build with the same fault. Nothing named the commits, or the build to go back to.

## Timing programs

| Considered | Result |
|---|---|
| The log's own times, from one success to the next | Overstates: rolled-back rollouts, crashes and reboots restart programs. An overstated life offers a faulty build as the way back. |
| Every host reports its program's age, in steps | With four steps to a doubling, that is 20 changes of every host's facts in the five minutes after each rollout, for every service. Reasoned, and not measured. |
| The leader follows five hosts of each release in the reports that it has anyway | Chosen. The life is the middle host's. It goes into the log with the next success, and by itself only once it has grown by a quarter and by 15 minutes. |

A new leader would lose a day's life. So it asks those hosts once to prove that they have been healthy since the log says they were told to start. It understates where it must:
the bake before the success is not counted, and nor is the start timeout.

Only the age at a *failure* comes from the host, as a fact that exists only after one. Two hosts, and over one in twenty, must fail within a factor of two of each other.
A host reports the age only once a new program of that build serves well. At first it did so at the failure, so every outage was briefly a fault of age, and stayed one if the leader happened to look before the restarts had failed.

## What cannot be known

Programs that were started together and meet a short outage also fail at one age. So this only informs: it bars nothing, holds no train, and its words claim no cause. It goes
when that build or a later one has lived half as long again, on a rollback, or a day after the build has gone.

## Canaries that keep their builds

They are pins that a rule makes, on the stable release itself, so a canary that is already on it is not restarted. They serve clients, so they move on early for a new secret,
a hotfix, a rollback, or the revert of a commit that they have. A team that reverts live commits every few hours will therefore never see a day's life.

## Keeping the way back

"The last build that lived longer than X" is always one that has outlived all later ones. For independent lives there are about ln n of those among n, and at most four are kept:
the one that adds least to its newer neighbour goes. The releases that canaries are keeping stay too, since their lives are not known yet, and so does the one that is being offered.
