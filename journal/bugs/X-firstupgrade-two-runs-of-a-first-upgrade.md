# X-firstupgrade. Two runs of a fleet's first upgrade, with one key, did not make one upgrade

## How it showed

A script gave a fleet's first `fleetwave upgrade` five times at once, with the same `--key`. Runs were refused, although the upgrade was sound.

## Cause

A first upgrade begins by recording the installed agents, with two orders of its own. Those had fresh keys, and the rollout among them could overtake another. So each run
overtook the recording of the one before. A slow run could also put the default waves back, and overtake the upgrade itself.

## Fix

Both orders take their keys from the upgrade's, so all runs follow one recording. A run with another key is refused while a rollout of the agent is running, as it is in any later upgrade.

## Cost

A first upgrade that was interrupted during the recording must be repeated with its key, or once the recording has ended. After a recording that has failed, a new try needs a new key.

## Tests

`cli.TestRunsOfAFirstUpgradeWithOneKeyGiveTheSameOrders`, and the scenario `first-upgrade-twice` in `check/fleet`. CI does not play that: of ten runs at once on four busy cores, five
failed, by time-outs, a lost majority and a stalled rollout.

## Attacked

Somebody else read the fix, and saw its test fail with another key. By reading, a run with a key of its own that is held up for a whole upgrade, just after it has read the service, still records the installed agents again before it upgrades them.
