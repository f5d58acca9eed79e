# X-lapse. `overrule` exited with 0, and was undone four seconds later

## How it showed

A bare majority waited for a store. An operator overruled the controller with the shorter log, and the other one ten seconds later. No leader came, and the first controller waited again. Version 0.1.0 did the same.

## Cause

A controller that no leader has brought up to its catch-up point within 4 s asks to be vouched for again. It then forgot the operator's order.

## Fix

The order stands until the controller has caught up, is vouched for in the usual way, or restarts. It is not widened: if the log that it named is gone, the controller waits and says why.

## Cost

None.

## Tests

`consensus.TestAnOverruleStandsUntilTheControllerHasCaughtUp`, and the scenario `overrule-lapses` of `check/fleet`.

## Attacked

Somebody else read it, and found no fault. An order that stands lets only its own controller run Raft, and that votes for no log below the one that was named. A `restore` ends it.
