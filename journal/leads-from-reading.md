# Leads from reading the fixes

A second reader (a model) read 4f4378ec to 9a75fb93, and ran nothing. The other leads are their authors'. None has been reproduced.

| Where | What may go wrong |
|---|---|

## Two seeds of `explore` that failed for a long time

- `explore --days --seed 9203` reported that a commit never arrives. The model's operator only ever approved the newest rollout's build, while `status` asked first for a plain `approve` of new settings, and then for one that named an earlier build.
  It now does as `status` says, and the seed passes. The product was right.
- `explore --with outages --seed 9450032` reported P4. The first guess was that the checker counted wrongly. But a stop-first host on a slow link had used a permit for its stand-in to stop its program, and asked for nothing during those two seconds.
  It then counted them as time in which it had asked in vain. The wait now runs from its next ask.

## Two checkers that looked loose

- `has_baked` in the fleet's check accepts a bake that began before the rollout, if the same build then ran without a break until its host went down during the rollout. The product counts such a program's health in the same way without a reboot, so nothing was changed.
- The lab lets an excluded host that has been away either count or not, since it cannot see the moment at which the exclusion ended. So it would miss an exclusion that fails to end. It still demands a bake of every host that a success counts.

## Open finds from the first tests of tracks, shards and data

Each was made by a model that had not written the feature, unless it says otherwise. The finds about data, tryouts and `after` are mended, with tests: see [data and its readers](data-and-its-readers.md)
and [the order between services](order-between-services.md). These are left.

| Where | What was seen |
|---|---|
| `explore --with restarts,shards --seed 445`, `--with restarts,pins,tryouts --seed 35`, and seed 1062 with data | Each reported a violation while the features were being written, and no longer does. A change of the code changes what a seed plays, so that proves no fix. The three mixes have since passed 110, 110 and 150 new seeds. |
| `explore --with shards,tryouts,pins,restarts --seed 952001` | It reports two replicas switching under `per: 1`. The first was drained in the middle of its switch, and its program had exited, so by the product's rule it no longer had a place. The checker lacks that case, and has not been changed. |
| Shards with data | Nearly every new batch of seeds, or of real runs, has found another way round `min_healthy`. Each is mended, and more may remain. |
| `run.once` | `explore` found two faults with force pushes only beyond its first hundred seeds. Both are mended, and more may remain. |
