# X-spare. On slow hosts, a bad build got its verdict late or never

## How it showed

In `scenarios/faults/trains-and-damage.yaml`, on full cores, a build that crashes at its start got its verdict after 55 s, where the checker allows 16 s.
Two hosts had given up on it within 10 s. Each then began a second program of the fallback five or six times, and logged "its permit ran out first".

## Cause

A start whose preparations use up its permit waits for a further one. The agent asked for that only for the wanted release's live program. Beside a
program that still serves, that is the serving one. So the second program waited in vain, and was prepared again. A host accuses a build only once the fallback has started.

## Fix

The agent gets a further permit for that program too (`reconcile/advance.go`).

## Cost

None.

## Tests

The last part of `reconcile/testdata/slow-host.txt`, which fails without the fix. The rerun is in [the record of the fault tests](../fault-tests-after-the-fixes.md).

## Attacked

The transcript fails without the fix. The rest was only read: the further permit is for the wanted release alone, stop-first starts no second program, and nothing switches to one. Nothing was found.
