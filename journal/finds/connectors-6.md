# Build scripts, comparisons, forges and CI, at 2411f951

Worst first. Paths are under internal/. "Earlier" is 857423b8.
Each script showed its fault in every run, of at least two, and each control passed. A `CASE` was run once. CN206, CN200 and CN203 do not show earlier, and the others do.

## CN206. A failing job ships if a trap stops a server (a regression)

**What happens.** A build starts a server, has `trap 'kill $server' EXIT`, and starts two jobs that it does not wait for. The second fails while the first is at work, and the commit reaches every host.
With `CASE=killed` its one job hangs, and gets SIGKILL from `timeout`, as it might for lack of memory.

**Promise broken.** SERVICE-FILE, Builds: "a failure counts wherever it is", also "in a background job".

**Cause.** `fleetwave_after_trap` (support/script/checks.bash:190) waits for the jobs in turn, and skips one that is no longer alive at its turn without asking for its status. Its `.left` mark stays, so outer.bash:21 takes it for stopped by the trap. `builtin wait` would still give that status. Line 193 takes 137 and 143 for success, although the trap has killed no such job.

**Control.** With the failing job alone the commit fails.

## What held

`load.py` made 82 rollouts in three runs, with holds, frees, reverts by GitHub's button, and changes of `build`, `paths` and `source`. No rollout set out with former commands or a held commit, and every sound commit arrived.
All three exit with 1 all the same: the forge lacks final statuses. That fits CN202, since `source` was removed while the forge was down, but was not traced for each.
The command line worked while the fleet's clocks were 400 days fast, and afterwards.

## Leads

Seen only through `script.Args`, and not on a fleet:

- These retries pass when every try fails, like CN180: `{ ./check && break; } || sleep 1`, `./check && break || [ $i = 3 ] || sleep 1` and `./check && exit 0 || sleep 1`.
- These sound lines now fail: `if hits=$(echo a | xargs grep TODO) && [ -n "$hits" ]; then exit 1; fi`, and a retry with `|| sleep` that sets a flag for a fallback.

Seen once:

- Under clocks that are 400 days slow, the command line is refused, and replaces its sound certificate with one that has lapsed. Its next run under right clocks mends that.
- `commits` says "dropped by a force push" after `source` was removed.

Only read:

- `CommandsDigest` lacks `source.platform` and `run.runtime`, so a waiting build of the former kind still ships.
- `lessRevertedParts` (builder/undo.go) knows only git's message, and not a forge's.
