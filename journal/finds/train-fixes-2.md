# Fixes to trains, blame and build scripts, second test

A regression is a fault that 383f939c does not have. Each was run once on that build, and each control once, with no fault.

## TR100, TR101, TR102, TR104 and TR112. Sound scripts fail

All are regressions in internal/support/script, and break D40. The first four were mended in 1b9c24b0.

| Id | Script | Cause |
|---|---|---|
| TR100 | `if ./ask \| grep -q ok; then return; fi` | `givesUp` takes a bare `return` for a failure. |
| TR101 | `xargs grep` or `find -exec grep` that finds nothing, in a test | `isProbe` |
| TR102 | A look-up with `2>/dev/null`, before `\|\| die` or `\| sha256sum` | `isProbe`, and `asserted` in `pair` |
| TR104 | A trap that stops a server by its own command | `fleetwave_started` leaves a mark that only `kill` removes. |
| TR112 | `./ask \| grep -q ok && return \|\| sleep 1`; `! ./ask \| grep -q ok \|\| up=1`; a look-up before `\| xargs basename`; a server that takes a second to stop | `failsOnYes` in `pair` and `statement`; `isProbe`; the 0.2 s in outer.bash |

## Leads

These were only read.

- The first wave of another new build lifts `mayHaveSilenced`.
- A probe's log may replace the commit's own in `logs build`.
- In `holdsUpACommit`, one failed host rolls back a sound build whose start takes over ten minutes.
- A build that reads a pointer of Git LFS, fetches the file with curl and then changes it in place fails.
- A script that ends early by `exit 0`, before the `kill` of its server, waits a minute and fails.
