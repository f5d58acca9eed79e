# The core, fourth test: a record with builds, fronts, blame and upgrades, at 383f939c

The scripts take CHECKOUT/bin/fleetwave, since they use test/check/fleet. `lib.py` is a copy of core/lib.py.

## The record

`load.py` and `checker.py`: six runs, with about 640 faults and 49,000 requests. Two of them lack their last reads, and in three some ships had a wrong command line, by the harness's fault. A seventh was discarded, since a host's loop disk did not come back.
Nodes were killed, stopped, paused, cut off, and had power cuts, empty, old, full, read-only and hung disks, wrong clocks and new keys. Two runs began on 0.3.0. The only violation was CO116.

- Covered: B1 B5 B11-B13 B15-B19 B21 B23 B24 B26 B27 B29; D1 D4-D6 D9 D11 D12 D17 D22 D25 D29 D31 D35-D38 D40-D45 D48 D52; E1 E3 E4 E6 E10 E11 E29 E30 E34 E36 E37 E46 E49 E51 E55-E58 E60 E67 E92 E93 E98 E117 E131 E135. Many only in part, and fronts with HTTP/1.1 only.
- One run each of core-2/load.py and core-3/load.py added B20; D8 D14 D23 D24 D39; E18 E21 E24 E26 E48 E62 E64 E80 E82-E84 E95 E97 E101 E121 E123 E125. Their one failed request went to a build that was made to crash.
- `lasting-faults.py` (a hung, full or read-only disk on each role in turn) passed.
- Not covered: scale and traffic (B3 B4 B6 B7 B9 B10 B22, E41-E43, E50), security (D51, D53-D79), sign-in, containers, forges, CI's own builds, verdicts from traffic and comparisons, S3, packages and metrics.

## Leads

- Seen once, in CO115's run of 630 s: by its end the host with the hung disk served no client, and its supervisor did not answer. The program had been started during the hang. A hand-over alone on a hung disk did no harm (2 of 2).
- Only read: `ObserveCommits` and a successful `FinishCommit` do not name the source that they were made under, so a builder that was paused could deliver one after an `apply` has changed that.
- Only read: an `upgrade` to the binary before the present one skips the trial, and is recorded as confirmed while it is a candidate (upgrade.go:344).
