# Quicker reverts

## The problem

On `corvane-bad-day` with `fixed_after: 310`, reverts came 953 to 1,072 s after the merge, for a `revert_after` of 600 s. The outside check `three-culprits-in-a-row` took 83 s of its 120.

## What the traces showed

| Wait | Change |
|---|---|
| A round of the whole branch followed each of the two deciding rounds, with a pause before each. | One is enough if it has the last possible fix. It runs first, while the deciding rounds wait for a control with that commit. |
| Only the oldest culprit had that round, so each waited for the revert before it. | Each has its own, without the earlier culprits. That is the tree that it would have had after their reverts. |
| The revert of one culprit was tried as the fix of the next. | It is not, if the lost round lacked that culprit already. |
| A second round ran on an old control, and had to be repeated. | Once the revert is due, a round on canaries waits for the trees that are being tried. |
| The pause against short outages began before a build of 30 s. | For a failure on hosts the build counts towards it. |
| A round that began as a spare one never got a builder, and no later one could begin. | It becomes urgent when the revert is due. |

A revert still takes two lost rounds in a row with every possible fix, new builds of both sides, a round with each later held commit, and one with all of them. That last one used to be played twice on a busy branch, by accident.

We first made every round wait for the newer control. Rounds of builds alone are cheap, and the author then heard later. We also let rounds of pairs go before probes on the canaries, and with 30 bad commits in a row the line fell behind.

## Three faults on the way

- A round of two held commits ran only where the older had failed. It passed, and freed a commit whose fault shows in one other region. That tree then reached every host. The suspect's side now gets a host in a region
  of each, from its group. Taking further groups for that was tried and dropped, since whole rounds would wait for many at once. So a group that lacks the region can still free such a commit.
- A commit that fails on its return becomes a suspect in the middle of the walk. Earlier trees lacked it too, and one shipped before it had lost a round. `explore` found that.
- A probe's suspect had no round while its control had a fault. If that fault could not be left out, the wait never ended. `explore --with probes` found that.

## Three suspicions, settled later

| Suspicion | What a test showed | Now |
|---|---|---|
| An outage uses up the round of the whole branch. | True, and worse than a delay. Three commits pass only together. One outage of builds failed both sides of that round, and two of the three were reverted. | The round counts only if its control passes. A commit is not reverted after a void one, or in an outage that keeps it from one. An ordinary round comes in between, so a control that never builds cannot starve those. |
| A round frees a commit without running it where it had failed. | True in 3 of 6 layouts with groups of two, and in 1 of 2 with two canaries, where the control had the only host in that region. | The round takes a further group, but only for a region that its own groups lack. If it needs the control's only host, the sides run in turn. |
| The stall of `explore --with processors,probes,holding --seed 323` may have only moved. | It shows at 6f9f8eba: two suspects have no round, behind a fault that cannot be left out. With the third mend above switched on 1,500 s into that same history, everything ships. | It had been mended. |

For the second we also thought of freeing only the commits that a round has run in their regions. A true fix would then stay held while its culprit returned, and failed, again and again.

## Three more seeds

**A control that starts late** (8100006, one of 40 new seeds). The leader was cut off just as a round opened. The suspect's host had its permit and crashed twice, and the control's host got one 3 s later.
The round counted, and the checker demands that a control has begun by the time of the failure. That commit was bad. A sound one would need a short outage in such a gap, in each round that it loses.
This is open. The leader cannot order two hosts' events from their reports, and we expect that voiding a round whenever the crash is reported first would void many honest ones. Starting the suspect only once the control is
healthy would close the gap, at the price of a start in every round, and an outage that began in between would then fail the suspect alone.

**A line that flips** (9102026). A freed commit is to return at the head, which has failed. While the head's parent runs, the head is a suspect and is left out. So the commit returns in the parent, which cancels
that run, which clears the head. The mend is to leave a tree as it is while its own run is all that makes it the head.

**A control that may never run** (9102008). An earlier service had shipped a commit only together with its revert. The control lay between the two, and the suspect's side, with its fix, after both.
The mend is to make such a control from the suspect's position, by leaving commits out.

Each of those two mends makes its seed pass, and has a unit test. They are in the commit "End two stalls of a branch with held commits".

## Figures

Simulated once each, with 2 MB, 18 hosts and half of the canaries. In the last two rows the leader took an idle step every 100 ms, and the refusals were patched into the simulated builder.

| | p50, s | p99, s | Reverted, of 9 | After, s | Builds | Hosts on a bad build |
|---|--:|--:|--:|--:|--:|--:|
| Before | 197 | 326 | 7 | 953 to 1,072 | 687 | 18 |
| After | 195 | 237 | 9 | 823 to 928 | 647 | 0 |
| After, with every push of a revert refused | 195 | 237 | 0 | | 691 | 0 |

Two reverts still miss 15 minutes, by under half a minute. One waited for a round with a commit that was held just then. `three-culprits-in-a-row` took 61 s, on a busy machine.
