# CL18. `remote.origin.lfsurl` is not read

Found by a tester (a model), in plain use.

## How it showed

Under `lfs: fetch`, every commit failed if `.lfsconfig` named its server by that key.

## Cause

The builder read only `lfs.url`.

## Fix

It reads both, and asks either server under the same rules for logins.

## Cost

None.

## Test

`TestLFSConfigMayNameTheServerOfTheRemote`.
