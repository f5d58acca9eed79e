# Rollbacks, approvals, fallbacks, keys and exit codes

## K6. A stale `apply` under one key takes back a change
Lost data (a confirmed change). Plain use, by two people who share the admin's key file. One changes a variable, and the other applies an older copy.
Expected: a refusal. Got: exit 0, and hosts lose the change.
Breaks E18, D48. Cause: state/expected.go:66 knows operators only by name.

## K24. A rolled-back build that holds a lock serves on
Hang. Plain use. Build 2 takes a lock that 1 needs, succeeds, and is rolled back, with `rollback_deadline: 30s`.
Expected: build 1 by then. Got: every host still serves 2 after twice that time.
Breaks B20, D23. This is a stated limit: only `rollback --stop-first` or `rollout.stop_first_on_rollback` stops a healthy program first.

## Leads
All of these were only read.
- state/goal.go:173 lists only `Good` as withdrawn. A permit for an older release that the goal names may outlive `rollback --to`.
- `upgrade` exits with 4 if the fate of its `ApplyService` is unknown (cli/upgrade.go:50-53), and takes another binary under a used key, as in OR21.
- A repeated `ship` or `rollback` whose rollout has left the history should exit with 5 for ever, as in OR25.
- `thaw` and `resume` on the command line do not name the freeze or pause that they mean. The dashboard does.
- `--if-version` and `--take-back` are not in the digest.
