# OR34. A rollback was said to have done what it did not

Found by a tester (a model), in "orders".

## How it showed

A repeat said that hosts were returning to the fix. A rollback reported a change of secret that was none (OR43). An ending named a withdrawn build as the way back (OR44). The dashboard promised a freeze of a service that is shipped by hand (DB4).

## Cause

Each text was derived from other state than the order had acted on.

## Fix

A repeat names no newer release, versions of secrets are left out, and an operator's ending names no destination. The dialog says which services are frozen. The advice for a bad build gives `--to` the build before it (OR48). The question that follows the order outlasts an election, and its failure is reported (FL7).

## Cost

None.

## Tests

`cli.TestARollbackIsNotSaidToHaveDoneWhatItDidNot`.

`web.TestADialogDoesWhatItSaysAndNothingToANewerBuild` and `web.TestARollbackIsNotShownAsDoneWhileHostsServeTheBadBuild` play DB4, in Chromium against a real fleet.

## Later tests

`cli.TestTheAdviceForABadBuildLeadsToAnotherBuild` covers OR48.
