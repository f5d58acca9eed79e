# BY14. An ending did not name excluded hosts

Found by a tester (a model), in "bytes".

## How it showed

With two of three hosts excluded, a success said "1 of 1" and had no trace of them.

## Cause

A rollout kept only its canaries and its ignored hosts.

## Fix

It also keeps the hosts that were excluded when it began. A success names those, and any that an order took out of its count since, and gives the share with them counted.

## Cost

The new fields `excluded_hosts` and `ending.excluded`.

## Tests

`rollout.TestASuccessNamesEveryHostThatAnOrderKeptOutOfItsCount`.
