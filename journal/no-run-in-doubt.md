# No run in doubt

## The problem

"Nothing runs twice" went by a build's bytes and its commit's id. Many builds have that id in them, as `go build` does by default. So any commit that was queued for another reason than a new migration ran the last one again:
three times after a change of `source.paths` (SD3), and once after a force push or a `delete` (SD12, U14). Separately, a second host began a run while the first was still at work, for ten seconds or for good (SD4).

## Which commits run

| Option | Why, or why not |
|---|---|
| Compare the files under `paths` with those of the last run | Not built. It cannot compare across a change of the paths, says nothing without `paths`, and runs a migration whose comment was reworded. |
| Ask about every commit of a force push | It would ask when a migration is amended before its turn, which is the usual way to mend one. |
| Ask if a commit that may have run has left the branch, or the commit is queued only by new paths or a new beginning | Chosen. The doubt is stored on the commit when it is queued. |

Builders also ignore a commit outside the paths after a force push, so the commonest case asks nothing.
New paths queue only the head. To queue every ignored commit would have meant a build and a question for each commit of a monorepo since its last migration.

## When the next may start

The permit records a time by which the run is over: the permit's time, the rollout's whole allowance, the drain and 15 s. The agent gives the supervisor the same allowance, counted from when it drew its ticket.
That was after the rollout began and before the permit, so the two bounds hold without any shared clock. The first idea was to count from the program's start, which could be as late as the rollout's end, and would have doubled the wait.

Until that time no run is permitted and no commit becomes live, unless the host says that it has no program, or is silent and excluded.
The host says so with the existing fact `RUN_LOST`, because a relay of 0.5.0 does not pass on a new kind. An agent of 0.5.0 says so by offering a ticket for the next run, but does not give its supervisor the deadline.

`resolve` is not refused meanwhile. A person can answer and leave, and the next run starts by itself.

## Work in the background

The supervisor reaps the processes that a command leaves behind, so it knows how they end. If one fails after the command has exited, the run has failed. To ask whenever anything is left behind would have broken runs that the manual allows.
A process that ends by SIGTERM, SIGINT or SIGHUP does not count, since that is how a script stops a tunnel. The supervisor cannot see a child that the command has reaped itself, or one in a container or under an earlier supervisor.
