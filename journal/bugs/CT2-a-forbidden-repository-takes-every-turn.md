# CT2. One forbidden repository stops the others of its login

Found by a tester (a model), under faults.

## How it showed

A login lost its right to one repository. Another with the same login, and a longer `poll`, was never asked again.

## Cause

After five refusals a site gets one try in 30 s, and the repository that polled more often always took it.

## Fix

Repositories that have not refused the login have a turn of their own.

To count only distinct repositories towards the five was tried first. Four forbidden ones then made over 30 failed logins in three minutes, for which GitLab bans a machine.

## Cost

An expired token makes up to four failed logins a minute at a site, and not two.

## Test

`TestForbiddenRepositoriesDoNotTakeTheTurnsOfAnother`.
