# Build scripts, the API, forges and comparisons, at 383f939c

## CN151. Tests that crash before `| grep FAILED` ship

Wrong code on hosts. Plain use: it is the manual's own example.
The build has `if ./tests | grep FAILED; then exit 1; fi`. The tests die of SIGSEGV, or do not compile, and so never print that word. `CASE=not` has `! ./tests | grep -q`, and `CASE=log` has `if ./tests >log && grep FAILED log`.
Expected a failed build. The commit is live on every host.
Breaks SERVICE-FILE, Builds: "A failure on the way to the answer of an `if` or a `!`, as in `if ./tests | grep FAILED`, ends the script."
Cause: `fleetwave_answer` (support/script/checks.bash:31) minds the writer's failure only if the reader has succeeded.
Showed in 4 of 4 runs. The control prints the word first, and passes.

## Leads

Seen once:

- A late `publish --failed` makes `commits` call a live commit "culprit", in place of "shipped".
- `publish` for an ignored commit after a failed one exits with 0 and drops the build, so an empty commit cannot retry a flaky job.
- SetAccess takes `"access": null`, which a file would be refused for.
- An image whose entry point drops root can read neither its `secret_file` nor `$DATA`.
- `$PORT` and `$DATA` are replaced in an image's own variables, and without braces.
- Of six services on one repository, only one to three sent `commit.reverted` for a culprit of them all.
- `--json` has names such as `fleet_ms`, where the API and webhooks have `fleetMs`. API.md does not say so.
- These builds pass although the command fails: `while [ -n "$(./bad)" ]`, and `./bad && echo ok` before `rc=$?`.

Only read:

- Through the API, `drainMs` does not count as a stated drain.
- The file from `init` still says that `sh` runs the build.
