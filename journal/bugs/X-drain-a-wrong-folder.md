# X-drain. `drain` with a wrong folder claimed success

## How it showed

With a typo in `--data` it exited with 0 while the programs ran on. If the folder existed, it left an `agent.lock` there.

## Cause

A folder without programs was taken for one whose programs had stopped.

## Fix

It fails, and writes nothing, unless an agent has used the folder. The package, which drains machines that may never have had an agent, gives `--if-used`.

## Cost

A script that drains such machines needs that flag.

## Tests

The script `mistakes`.

## Attacked

`drain` took a data folder that had been removed for a wrong one, and with `--if-used` left its programs running. It now also looks for supervisors: `agent.TestADataFolderThatHasBeenRemovedIsInUseWhileItsProgramsRun`.
