# SE4. A new secret overtook the file that shut hosts out

Found by a tester (a model), in "settings".

## How it showed

The file was held or aborted, and the secret rolled out by itself under the old one.

## Cause

A secret and a file were independent changes.

## Fix

By the rule of SE3, such a version waits for the file. `secret set` and `status` say so.

## Cost

While such a file is held or rejected, that secret cannot be changed on hosts. Applying the former file frees it. The API has one more field.

## Tests

`state.TestANewSecretNeverReachesAHostThatAFileHasShutOut`, `fleet.TestWhetherSettingsGiveASecretToMoreHosts`.
