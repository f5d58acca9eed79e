# TN8. Kept sources keep a deleted folder

Found by a tester (a model), in plain use.

## How it showed

Builds saw an empty folder that their commit had deleted, and registered it as a plugin.

## Cause

The builder removes a folder whose `.gitattributes` has changed. Git then found no file to delete there, and so did not remove the empty parents.

## Fix

The builder removes the empty parents of whatever it removes.

## Cost

One system call for each changed file.

## Test

`TestADeletedFolderIsGoneFromTheNextBuild`.
