# OP6. `doctor` went by an old list of controllers

Fixed. Found by a tester (a model), in "operations".

## How it showed

One admin added two controllers. With another key, `doctor` said nothing when both were dead, and "No controller leads" when one of them led. `overrule` denied that they exist.

## Cause

The survey asked only the controllers in the caller's member list, which `doctor` never refreshes, and which nothing can refresh without a leader.

## Fix

It also asks those that the answers name. `overrule` and `restore` use it for a name that they do not know.

## Cost

With an old list, a survey can take a second timeout.

## Tests

The script `controllers`. The tester's script no longer shows it, in any of its three cases.
