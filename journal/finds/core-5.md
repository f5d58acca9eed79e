# The core, fifth test: a record with secrets, approvals, labels, deletes and killed clients, at 857423b8

    python3 load.py CHECKOUT/bin/fleetwave seed=1 [rounds=3] [faults=plain,disks,sick,links,clocks] [controllers=3] [stores=2] [--keep FOLDER]

Run as root, that plays one seed and checks its record, in about five minutes. It exits with 1 if a promise is broken, 0 if not, and 2 if it could not be staged.
The seed fixes the dice, and not the timing. `python3 checker.py FOLDER/record.jsonl` judges a kept record again. The other groups of faults are in `FAULTS`.
All scripts take CHECKOUT/bin/fleetwave, since they use test/check/fleet. `lib.py`, `faults.py` and `agentlib.py` are copies of core-4's.

## The record

Fifteen runs, with about 1,100 faults, 125,000 requests, 4,500 orders and 950 rollouts, on one, three and five controllers. Nodes were killed, stopped, paused, cut off, delayed, throttled and enrolled again.
They had power cuts, empty, old, full, slow and hung disks, wrong clocks and new keys. In three runs their identities were on those disks, and in two the log was long enough for snapshots.
The only violation was CO153, in four runs. `turns=0` leaves its trigger out. Soaks and freezes were only in the last five runs.

The checker changed on the way, for its own mistakes: it had counted later orders at a rest, time without a majority, and an audit of over one page.
It also took for late a start that a freeze had caught at its exec, 75 ms after the order; the starter's timer rules out a later exec (only read). In three runs the harness's own errors left a service deleted or a relay off.

- Covered, many only in part: B1 B5 B11-B13 B15-B21 B23 B24 B26 B27 B29 B30; D1 D3-D7 D9 D11 D12 D14 D17 D22-D24 D27 D29 D31-D33 D35 D37-D39 D48 D52; E1-E4 E6 E10 E11 E18 E21 E22 E24-E26 E62 E64 E67 E80 E88 E91 E92 E110 E117.
- Not covered: builders, canaries, blame, webhooks and upgrades under random faults (core-4/load.py has them, and was not run), restores, changes of controllers, damaged builds, scale, security, containers, forges, verdicts from traffic, and E75's bound.

## The leads of earlier tests

- core-4, the host with a hung disk that served no client: **a bug**, CO155.
- core-4, `ObserveCommits` and `FinishCommit` under a former source: **two bugs**, CO151 and CO150. Neither needs a paused builder.
- core-4, an `upgrade` to the binary before the present one: **a bug**, CO152.
- core-fixes-2/FINDS.md has no leads, in any of its versions. Its CO137 and CO139 are known, and were not run.

## Leads

This was only read.

- A supervisor that is killed on a hung disk, as those of a withdrawn agent are at any trouble, should keep its lock as in CO155.
