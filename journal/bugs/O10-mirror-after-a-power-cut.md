# O10. After a power cut a builder could not build until somebody pushed

## How it showed

The newest objects of the mirror were empty. Every build failed on them, the mirror was never replaced, and `status` listed no problem.

## Cause

Git does not sync loose objects, and only failures of a poll or of a checkout counted towards replacing the mirror.

## Fix

The mirror has `core.fsync=all`. Every failure of git in a poll, a build or a revert counts, unless the remote does not answer. Meanwhile the reason shows, as for O4.

## Cost

By reasoning, one sync for each object of a small fetch, and for each that a revert makes.

## Tests

`builder.TestAMirrorWithEmptyObjectsIsReplacedWhateverUsesIt`.

## Attacked

The reproduction was run again, and the change to `TestADamagedMirrorIsReplaced` was read: it is as strict. A build that was running when its mirror was deleted got its commit blamed, which is mended (see O4).
