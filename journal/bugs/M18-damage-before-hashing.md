# M18. Damage before hashing is signed and shipped

Found by a model that read the documents.

## Why there is no fix

In one history the compiler wrote these bytes, and in the other the disk changed them. The builder reads the same. A second build on another machine would tell only if builds were reproducible, which most are not. `source.verify` lets the build itself tell.

## Test

`knownbugs/run M18`.
