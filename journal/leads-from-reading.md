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

Each was made by a model that had not written the feature, unless it says otherwise. None has an expected failure yet.

| Where | What was seen |
|---|---|
| Tryouts | In the author's first run, a sound commit was barred for its traffic just as a bad tryout's hosts came back. Those hosts no longer serve as a control, but that cause is only inferred. |
| Tryouts with data | Once, under load, a shard had one ready replica for 4 s under `min_healthy: 2`. The turns saw only the tryout's hosts, which is mended. The dip was not reproduced, and no test has both features. |
| Data | By its author's reading, a hurried rollback may not keep a shard's last replica if the data's hosts differ from its reader's. |
| Data | If its `hosts` are narrowed below its reader's, nothing warns, and the reader cannot start again after a crash. Two data services with the same files confirm each other. `rollback --to` can name a release whose data has been deleted. |
| `explore --with restarts,shards --seed 445`, `--with restarts,pins,tryouts --seed 35`, and seed 1062 with data | Each reported a violation while the features were being written, and no longer does. A change of the code changes what a seed plays, so that proves no fix. |
| `after` | A later service ships ahead of a pinned host of an earlier one, and `where` does not say so. With 500 later services, a rollback's preview holds the leader's lock for 2.2 s. |
| `run.once` | `explore` found two faults with force pushes only beyond its first hundred seeds. Both are mended, and more may remain. |
