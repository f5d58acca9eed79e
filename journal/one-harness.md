# One harness for the regression scripts

## The problem

Testers had left 711 scripts in 41 folders, one folder for each round of testing. Each round began with a copy of an earlier round's library.
So there were about 56 libraries, and a change of the product's contract had to be made in up to eleven copies of one function.
The newest folders had stopped copying, and loaded their neighbours through `runpy` and `globals().update`. Every script began with `from lib import *`,
so no linter could tell that a name was missing.

## The options

| Option | Result |
|---|---|
| One flat module | Rejected. `ship`, `service`, `served` and `start` each have up to six meanings, and most scripts would have to be rewritten. |
| A module for each kind of fleet, taken with `import *` | Rejected. The order of two imports would decide which `ship` a script gets, and the linter would stay blind. |
| A module for each kind of fleet, with each name imported explicitly | Chosen. Only the imports of a script change, and ruff now finds an undefined name in any of them. |

A throwaway program worked out which names each script reads, and where each had come from, and wrote the imports.
A second one compared the syntax trees before and after, without annotations: the body of every script, and each definition that it reaches, directly or through others.
Four of the 750 files differ in more than their imports, because they used `exec`, `runpy` or an environment variable to reach a library.
About 35 definitions differ, and each difference was read. Most add a parameter with a default, or are rewritten for the type checker.
Three copies of the process that collects orphans became one. The library of the six stress scripts was rewritten by hand, so only playing them checks it.

The scripts that came from other projects' bug reports (PR) and from a stress test (ST) joined the others. The testers' pages moved to [finds](finds).

## Scripts under a changed contract

Each service now has its own `/tmp`, so a program could no longer see a script's folder there. `/dev/shm` was the first remedy, and failed, because the checks from outside mount their own.
The folder is now a file system in memory, mounted under `/var/lib`.

Upgrades are supported only from the last release. The scripts that began on 0.2.0 or 0.3.0 therefore begin on `$RELEASED`, if their danger applies to any upgrade. The others were deleted.

| Deleted | What it tested, which no longer exists |
|---|---|
| HO5, HO22, HO34, K3, K45, OP51, SE32, SE43 | Folders, health checks, supervisors, labels and logs of 0.2.0, and going back to that version |
| HO90, HO103 | The way in which 0.3.0 filled in a command's variables |
| OR80, SE9, SE38 | A secret that is held for the next build |

These were changed, so that each tests the same danger under the new rule:

| Scripts | The new rule |
|---|---|
| CN117, HO53, K24, OR35 | A program that writes to its home says so. |
| ME6, OP75, OR60, OR72, OR82, SE4 | A secret has a rollout of its own. |
| CO62, OP52 | `keep` ends a rollout that hosts have not seen succeed, and bars nothing. |
| CO155 | A supervisor follows its agent at once, so the disk must hang before the agent goes back. |
| PR15 | A file says whether a build needs its submodules. |
| ST6 | The runbook states how long a host stays on its fallback. The script's limit was the lab's three minutes, and is now that figure. |

## What playing them showed

On three busy cores, 400 of the 718 scripts had been played when this was written, each in its default case and most of them once. Those about data, secrets, orders, restores, force pushes and upgrades went first.
The loads were only imported, and not played.

- **CO177 had come back.** Controllers again wait for a store after a reboot, and `doctor` again advised a restore. The script showed it in each of three runs, and no longer does, now that the advice names a store.
- In 11 scripts Fleetwave now refuses the step that led to the fault, such as a move of `run.data`. They count as gone, and their logs say why.
- The comparison of syntax trees missed one dependency. CO115 looked a function up through `globals()`, and failed until it was given a table.

## The scripts that were left

The other 283 ids were played later, on 59c908c7, 22 at once on ten cores. Three scripts of fixed bugs showed.

- TR80 wanted `echo` to turn a variable's `\n` into a line break. The fix of CN136 ends that on purpose, with an upgrade step, so the script is deleted.
- BY10 and CN107 showed in that run, and not in one more on idler cores. Neither showed in one run of 0.4.0. In BY10 the new store was short of room, so waiting builds were given up, which the script counts as the fault; the next build shipped.
  In CN107 a rollout had not ended after a minute. That was [a second form of the bug](bugs/CN107-included-host-not-ignored.md#a-second-form).
