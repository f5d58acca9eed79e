# PR43. Data behind a link ships only once

Found by a tester (a model), in plain use.

## How it showed

A data service's `output` was a link in the repository. Every later change to the folder behind it was ignored. A second tester reported the same as UW2.

## Cause

The `paths` that are filled in for such a service name only the link.

## Fix

For a folder that ships as it is, the builder follows the links in each commit, and adds them and their target to the paths. It does so for what is ignored, what is left out and what may be reverted.

## Cost

One `git ls-tree` for each folder on the way to the output, which services share.

## Test

`TestAFolderThatShipsThroughLinksIsTheServicesOwn`.
