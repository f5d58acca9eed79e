# One harness for the checks from outside

## The problem

There were five harnesses in Python: one for fleets, one for trains, two copies of a third in the reproductions of H16 and W13, and one around
`fleetwave dev` for S16. Each had its own namespaces, time limit, report and clean-up. CI ran three schedulers side by side, so none could use the
threads that another had finished with, and two scenarios were played twice.

## What was merged, and what was not

`check/harness` has the record, the calls to the API, the cgroups, the namespaces, one scheduler and one report. An open bug names its scenarios in
`scenarios.txt`, and `check/run --bugs` expects those to fail.

| Considered | Why not |
|---|---|
| One kind of machine for both suites | The trains' nodes keep their data on the real disk, see no cgroups, and are not restarted. The fleet's keep it in memory, behind a router. Moving either would change the timing of every one of its scenarios. |
| One program, and one set of rules | The programs are the workloads: one has versions, and the other a set of changes. The rules read what each writes. |
| One `until`, and one rule for a second try | The trains' waits are drawn out on a busy machine, and the fleet's are not. Sharing either would loosen or tighten limits. |

So each suite keeps its machines, its program, its rules, its way of seeding, and its rule for when a play shows nothing.

The three scripts became scenarios on the fleet's machines, with their own programs, sizes, waits and limits. Their nodes now have a network namespace each,
and keep their data in memory, except for the host of H16, whose disk is the point. S16's service listens on another port.
The fleet's suite is stricter in one way: a traceback in a server's thread is now a harness error there too.
