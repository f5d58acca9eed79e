# H7. A first `upgrade --detach` hung while one host was silent

## How it showed

With one of two agents stopped, the command printed one line and then nothing. It named no host. This is also the first half of W37.

## Cause

A first upgrade begins with a rollout that records the installed agents. The command followed that to its end, and hid its progress.

## Fix

The command is refused at once, with exit code 4 and the hosts' names, if more are silent than a success can do without. It shows that rollout's progress on standard error, which names a host that falls silent later.

## Cost

One more listing of the hosts, in a fleet's first upgrade. Even with `--detach`, that upgrade still waits until the installed agents are recorded.

## Tests

`cli.TestAFirstUpgradeNamesTheSilentHostsThatItWouldWaitFor`.

## Attacked

Somebody else reran the reproduction. The test above still passed when the command ignored the hosts, so `cli.TestAFirstUpgradeIsRefusedBeforeItGivesAnyOrder` was added, and seen to fail.
