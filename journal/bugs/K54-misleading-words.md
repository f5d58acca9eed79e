# K54. Four misleading messages

Found by a model that compared the manual with the code.

## How it showed

`apply` said `source.build_command`. `ship --build` said that a build had to move which hosts held. A failure named one canary twice, and `logs program --failing` found no host after it.

## Cause

Changes had the API's names. Hosts count bytes by build. The host's error came with its name. A canary is healthy on its next goal at once.

## Fix

Keys have the file's names, although the parts of a nested value, such as `memory_bytes`, keep the API's. The share is left out if an operator's build needed no upload. The name is given once. For 15 minutes, `--failing` includes the canaries of the last run that failed.

## Cost

None.

## Tests

`cli.TestChangesAreNamedByTheFilesKeys`, `cli.TestTheBytesOfAnEarlierRolloutAreNotSaidToHaveMoved`, `rollout.TestACanaryIsFailingJustAfterItsRunHasFailed`.

## The nested values

The guard against older copies of a file keeps checksums of these very words, which controllers of 0.3.0 write and read too. So it keeps the former words, and only what is shown has the file's: `cli.TestNestedValuesAreNamedAsInTheFile`.
