# More finds in clients and connectors, at a4cc6e51

## Leads

- `ship --image out/img` with a missing folder was not tried, since it would ask a public registry.
- A permit for an older release may outlive `rollback --to`.
- `upgrade` may exit with 4 when the fate of its `ApplyService` is unknown.
- `command -v x && x` should fail as in CN78, and `resume` should act as `thaw` does in CN83.
- A store that missed a `rebuild` should go on giving the failed build's log, as in CN88.
- The dashboard's stale Exclude and "Lift the bar" dialogs.
