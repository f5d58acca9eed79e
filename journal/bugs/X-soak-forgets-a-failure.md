# X-soak. A failure during a change of leader did not restart a soak

## How it showed

In a test, a program crashed during an election, and its soak ended on time.

## Cause

A new leader took whatever failures it first heard of to be older than the soak.

## Fix

The log has the number of failures at the start of the last bake, and at each restart of the soak. A new leader counts from there.

## Cost

By reasoning: an election may restart a soak once, for a failure in the bake before it. The command and `WaitingRelease` each have a new field.

## Tests

`rollout.TestAFailureDuringAnElectionRestartsASoakOnce`.

## Attacked

Held with a failure at the start and in the last seconds of the soak, amid four restarts from a snapshot.
