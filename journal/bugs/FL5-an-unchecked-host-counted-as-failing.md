# FL5. A frozen supervisor was taken for a failure of the stable build

Fixed. Found by a tester (a model), in "flaky".

## How it showed

A build crashed on two of three hosts, while the third's supervisor stood still for 5 s. The rollout ended as an incident, and the build was not barred.

## Cause

The leader read "serves, and is not healthy" as failing. A host said the same when it could not tell.

## Fix

A host that cannot tell says so, with the fact `KIND_UNCHECKED`. Such a host is no evidence of an incident, before a verdict or after it.

## Cost

One new kind of fact. An older agent does not send it, and an older relay drops it, so the bug lasts until both are upgraded.

## Tests

`rollout.TestHostsThatCannotCheckTheStableBuildDoNotExcuseABadOne`. The transcripts `frozen-supervisor.txt` and `between-supervisors.txt` gained the fact. The tester's script no longer shows it.
