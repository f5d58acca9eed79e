# Outages and untidy people in the lab

## The problem

The lab found no wrong verdict, and yet a database that was down for 30 s got six sound commits of six reverted. Nothing outside
Fleetwave ever failed in the lab, and its people never changed a setting, reverted a commit or pushed with force.

## Before: `incident-day` with the judge that compares a failure with a pass in the past

One run on real processes, of the product at 9f67a15: 72 hosts, 10 canaries, 420 commits of which three are bad, seven outages and four
kills of four canaries' programs. Other work shared the machine, which was 65% busy, so the times are rough.

| | Wanted | Seen |
|---|---|---|
| Named as culprits | 30, 150, 330 | Those three, and **eight sound commits**: 58, 67, 100, 172, 189, 190, 224 and 276 |
| Reverted | The same three | Those three, and **seven sound commits**: all of the above but 224 |
| Commits with a barred build | | 32, of which 27 had a sound tree |
| Hosts that started a really bad build, beyond the canaries | 0 | 0 |
| From merge to healthy | | p50 36 s, p99 82 s. Every commit shipped, since the lab's authors land a reverted change again at once. |

| What failed | Who was blamed |
|---|---|
| Starts, for 30 s | 58, by a rollout's verdict, and 67, by the canaries. Rollout after rollout was rolled back, 3 s apart, each barring a sound build. |
| Health checks, for 6 s | 100 |
| Four canaries' programs, killed | 172. Two were in one group. |
| Builds, for 15 s | 189 and 190: "it broke the build" |
| Health checks, for 30 s | 224 and 276 |
| Git, for 12 s; starts, flapping; starts in one region | Nobody |

`scenarios/faults/incidents.yaml` is a version of 90 s, for tests. That judge named five sound commits of 44 in it, and reverted four.

`chaos --mixed` showed the opposite mistake. A build crashed on both hosts of a first wave, and got no verdict: twice its rollout ran to the
deadline. One of the hosts had been through an outage two minutes before, still reported that the stable release kept failing, and so was no witness.

## After: the same day with trials

Seeds 1 to 3 ran at `4565722`, and again at `050e688`. All six runs named and reverted the three bad commits and no other, and shipped every sound one
([the measurements](measurements-at-0.2.0.md#on-a-day-of-outages)). The p99 was 115 to 179 s, where the old judge's was 82 s, though on a less busy machine.

Each run barred one to four sound builds, all while starts flapped. A build fails on two hosts, the outage lifts, and the stable release then starts there. No trial
precedes a bar, so this is the case that [the manual](rules-in-0.2.0.md#a-sound-build-or-commit-can-be-blamed) describes.

Seed 3 failed the checker at `4565722`, because a canary run had failed a sound build. The lab had killed that program 0.3 s after its start, before it had logged its first
line. So the history had no process for the kill to excuse. The commit was neither named nor barred, and `b02776a` taught the checker the case.

## How an outage is made

| Way | Why not, or why |
|---|---|
| A real server that programs call | Its connections would cross the shaped links, so a partition would be an outage too, and nobody could say which a failure was due to. |
| A flag file, which the lab creates and removes as it flaps | On a busy machine it flaps late, and the history would not say when. |
| A file with the outage and its start, from which each reader works out the state | It flaps on time, outages can overlap, and a run without any pays one read of an empty folder for each request. |

Only the last was built. Git cannot read such a file, so the lab removes a link to the repository, and there a flap can be late.
A dependency that hangs is not imitated.

A bad setting or secret is a value that begins with `bad-`, with which every program exits. The history has each value before it is
ordered, and each program logs those that it got, so the checker need not believe Fleetwave about which settings ran where.

## Which commits a success gives credit to

The lab used to believe a rollout's commit. A build without a suspect has a commit's name and lacks some of its changes. So the lab now
goes by the program that hosts ran, and finds its tree among the commits on the branch and those pushed under `refs/fleetwave/`.
A hook logs those pushes, since polling could miss a ref that is soon deleted.

## Two failures of `chaos` that had been unexplained

Both came again at the first try, with the same seeds. We had guessed that both lay in the checker. Both begin in the product,
and the lab made the second worse.

- **A new host ran an old build** (`--stages --seed 463`). It enrolled in the first stage's region at 84.6 s, while a rollout was running in the
  second. A host follows the last stage until the leader regroups the stages, and the leader does not regroup while any rollout runs. So
  for 2.5 s the committed goal gave it the last stage's build, two releases old, and the service's status counted it there. The host obeyed its
  goal, so P4 was kept to the letter. But the wait can be as long as a rollout, and the checker is right to want a host in its own stage.
- **A sound commit was reverted twice** (`--canaries --seed 582`). An earlier commit crashed 6 s after its start, and the bake is 2.5 s. Commit 16 had
  that fault and passed. Commit 17 had it too, ran for longer on its canaries, failed, and was reverted "since its parent passed".
  Its authors landed it again. Built without the next culprit, the new commit gave the very build that had been barred, so it was blamed
  with no run at all, and reverted. A trial would have shown that the parent crashes too. The checker's words were misleading: it said that commit 17
  was reverted again, where it was the commit that had landed its change.

  Two flaws of the lab turned that into a loop, which another run showed: a revert and a landing every 7 s, for as long as the run lasted. In `chaos` each
  change carries a whole payload, so landing it again gave the barred build even on top of later commits, as no real tree would. And the authors
  never tired of it. Now such a change gets new bytes when it lands again, and the authors land any one program again only once.
