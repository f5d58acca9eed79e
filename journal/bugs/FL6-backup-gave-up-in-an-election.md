# FL6. `backup` gave up in an election

Fixed. Found by a tester (a model), in "flaky".

## How it showed

With the nodes stopped for 2 s now and then, the script `keys` failed at "this controller no longer leads".

## Cause

The client retries calls, but not streams.

## Fix

`Client.ReadBackup` begins again, for as long as a call is retried.

## Cost

The audit record may say "took a backup" for each try.

## Tests

`client.TestABackupBeginsAgainAfterAChangeOfLeader`.
