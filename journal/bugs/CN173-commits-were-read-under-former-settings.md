# CN173 = CO151, and CN179. Commits were taken that had been read under former settings

Found by two testers (models), in "connectors-5" and "core-5".

## How it showed

`apply` came while a builder was fetching. A commit stayed ignored by the former `paths`, and one of the former `branch` shipped.

## Cause

The builder compared the source before its fetch, and its report did not say which source it was of.

## Fix

The report has a digest of `repository`, `branch`, `paths` and `in_order`, and is refused if any has changed. The next poll reads the branch again.

## Cost

None. Builders of 0.3.0 send no digest, and keep the bug until they are upgraded.

## Test

`TestCommitsThatWereReadUnderFormerSettingsAreRefused` in internal/control/state.
