# H22. With --data elsewhere, the package drained nothing

## How it showed

A host had joined with `--data /srv/large-disk`. Stopping `fleetwave-programs`, as a reboot does, and removing the package both left the program serving.

## Cause

The unit and the package's script named the default folder.

## Fix

The agent's unit sets `FLEETWAVE_DATA_LINK`, and the agent points that link in `/run` at its data folder. The unit and the script drain the folder that it names.

## Cost

None. It takes the new package, since `fleetwave upgrade` does not change units.

## Tests

`TestProgramsAreDrainedUnderARealSystemdWhereverTheDataFolderIs`.

## Attacked

Somebody else ran the reproduction, and saw the test fail with the old unit. `drain` now also stops the programs of a data folder that has been removed (H17).
