# CN30. A GitLab status kept its first description

Found by a tester (a model), in "connectors".

## How it showed

A held commit still showed "Built".

## Cause

GitLab refuses a second "running", and that was taken for success.

## Fix

After that refusal the job is cancelled, and a new one made with the new description. It is tested against a stand-in only.

## Cost

Three calls in place of one for such a change, and a cancelled job in the history of the commit.

## Tests

`forge.TestAStatusGetsANewDescriptionInTheSameColour`.
