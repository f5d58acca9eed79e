# One horizon decides what is remembered

## The problem

Three counts cut a branch's history: 50 records for the judge, 2,000 for the state, and 200 builds. The first two counted ignored commits, and none asked what a rule would need.
Testers showed a wrong answer or a loss behind each: [TN1](bugs/TN1-ignored-commits-hide-the-live-one.md), [LM1](bugs/LM1-a-long-train-is-forgotten-as-it-ships.md) and [LM2](bugs/LM2-a-published-build-is-deleted-while-it-waits.md).
The explorer never reached those counts, since a seed has under 60 steps.

## The rule

`branch/horizon.go` keeps each of a service's own commits since the oldest release that a stage has or a rollback can reach. The counts remain only as floors, and count only own commits.
`fleetwave-lab explore --short-history` sets them all to three.

## The options

These were weighed by arithmetic. Only the last was built.

| Option | Why not |
|---|---|
| Keep every record since the horizon, ignored ones too. | A quiet service's horizon can be a year old. In a repository with 5,000 commits a day that is 1.8 million records, for each such service. Any cap would bring TN1 back after some days. |
| Give each release its position, and compare positions. | It says how far a rollback goes, but not which commits it takes from a later service, whose positions are its own. The judge still needs the live commit's record. |
| Let the record have gaps where ignored commits were. | It was chosen. Seven places had taken a position for an index, and a controller of 0.5.0 would misread gaps, so they begin with version 5 of the state. |

## What must survive in a gap

- The commit just before an own one, since undoing that goes back to it.
- An ignored commit that reverts a remembered one, has a `Depends-On`, or carries a hotfix.
- A commit that an earlier service has as its own. That service may roll it back, and this one must then follow, even if it ignores the commit.
  The first version moved the later service's whole horizon back for that. A busy frontend after a quiet backend would then have kept everything, so only those commits are kept.

An earlier service may have forgotten an ignored commit that a frozen later one has yet to ship. The later one tells that from the gap in the earlier one's record.

## Beyond the horizon

When the state is short of room, a service without `after` or followers may also forget the commits of its aged releases, as before. Its stages' good releases always keep theirs.
A rollback to a release whose commit is forgotten is refused if later services would have to follow it, and names `--alone`. That happens to records of 0.5.0, and after 100,000 own commits.

## Builds

A builder can make a build again, and a team's CI cannot. Keeping every waiting published build was rejected for ordinary services: after a night's freeze, `publish` would have had to refuse the newest build, which is the one that ships.
So only the builds that may have to ship by themselves are kept, under `run.once` and while an earlier service is awaited. Their limit counts older commits only, so the build that is needed next is always taken.

## What the explorer found with the limits at three

- The leader crashed when it handed out a tree that lacked a forgotten commit. A commit that was held for long, and then reverted, could go at once, while the trees that had shipped around it were still in the line. It now stays as long as they do.
- The commits of a service's first release were forgotten in the command that made them live, since only the newest is the horizon itself. Those that came with the oldest release now stay too.

On seeds 1 to 3 of the simulated day `rough`, the times from merge to success were the same to the second as before.
