# M22. Emptying `--data` deleted a folder that 0.2.0 had made

**Found by** a model that read the manual, and shown by a tester (a model) in "hosts".

**How it showed.** On an upgraded host Redis served empty after `--data` was emptied.

**Cause.** Such folders stayed inside `--data` for good.

**Fix.** The agent records them when it starts, and renames them to the place of volumes at the next start with no program running. A rename under a running program was rejected, since that may have its own view of the mounts.

**Cost.** Between two disks nothing is copied. The folder then stays, and its loss is refused and not prevented.

**Test.** `TestAVolumeInsideTheDataFolderIsStillFound` in internal/host/volume. `TestAVolumeThatWentWithTheDataFolderIsMissed` in internal/host/volume.
