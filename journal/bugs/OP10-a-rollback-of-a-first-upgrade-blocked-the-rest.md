# OP10. The rollback of a first upgrade blocked all later ones

Found by a tester (a model), in "operations".

## How it showed

After an early `rollback fleetwave-agent`, every `upgrade` was refused.

## Cause

It barred the build that stands for the installed agents, which each first upgrade ships.

## Fix

That build is never barred.

## Cost

A fleet that has the bar already needs `unbar`.

## Tests

`state.TestTheBuildThatStandsForTheInstalledAgentsIsNeverBarred`.
