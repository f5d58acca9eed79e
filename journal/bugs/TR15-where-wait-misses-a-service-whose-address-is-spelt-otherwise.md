# TR15. `where --wait` misses a service whose address is spelt otherwise

Found by a tester (a model), in "trains".

## How it showed

One of two services ended the address with a slash. The command exited with 0 while that one ran the old code.

## Cause

Addresses were compared as text.

## Fix

One function compares sources, without logins, final slashes or the `.git` of a URL. An SSH and an HTTPS address of one repository still count as two.

## Cost

None.

## Test

`TestNothingShipsFromABranchThatTheServiceHasLeft` in internal/control/state. It covers that function.

## A further form: sSH beside HTTPS

`where --wait` missed the second service. The addresses differed.

If either goes over SSH, only host and path are compared.

Cost: None. Test: `TestARepositoryIsTheSameOverSSH`.
