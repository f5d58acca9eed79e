# SE3. A rollback gave a new secret to hosts that were shut out

Found by a tester (a model), in "settings".

## How it showed

A file took a secret from a region, and the secret was set again. After a rollback that region had the new value.

## Cause

The newest version was put into the old overrides.

## Fix

Settings get a new version only if the newest file that uses the secret gives it to all of their hosts, or those have it already. An operator's rollback is refused otherwise. A verdict cannot be, and keeps the old version.

Selectors are compared, and not hosts, so that the answer holds for those that enrol later.

## Cost

A file that splits one override into several counts as shutting hosts out.

## Tests

`state.TestANewSecretNeverReachesAHostThatAFileHasShutOut`, `fleet.TestWhetherSettingsGiveASecretToMoreHosts`.
