# X-exit. Some commands exited with 1 after their order, or with 0 without their answer

## How it showed

Over fifty command lines were run against a real fleet, with a build of the command in which calls could be made to fail. The first call, each order, the call after it and the last call were in turn refused,
left unanswered, and carried out with the answer lost. Then standard output was made a full disk.

`publish --wait` exited with 1, "no order was sent", if its access ended after it had published. With a full disk every order exited with 1 under `--json`, and every command with 0 without it,
even `token create`, whose token was then lost.

## Cause

Any error without an exit code of its own became 1, and errors of plain output were ignored.

## Fix

Standard output keeps its first failure, and one place turns that into 1 for a query and 5 for an order. A failure after the order of `publish` or `controllers add` gives 5.

A refused `upgrade` may already have saved its `--waves` and `--bake`. It still exits with 4: those apply to no running rollout, and the next `upgrade` replaces them.

## Cost

A script whose output cannot be written now fails.

## Tests

The scripts `full-output` and `publish-then-revoked`. The case of `controllers add` was found by reading, and has no test.

## Attacked

`approve`, `unbar`, `promote`, `controllers promote`, `keys retire`, `restore` and `overrule` were each carried out on a real fleet with the answer lost once, lost for good, or followed by calls that were unanswered or refused, and were then repeated. Every code was true.
`controllers` showed "no" under VOTES when no controller answered, and now shows "unknown" (the script `restore`). A `restore` that failed after it had written the backup said "refused", lost its audit record, and took effect at the next start.
It now exits with 5, and keeps the record: `consensus.TestARestoreThatIsCutShortSaysThatItMayTakeEffect`.
Somebody else read that for a failure after the log has changed that would still say "refused", and found none.
