# OT12: A reboot unmounted the data disk before its program had saved

**Found by** a tester (a model).

**How it showed.** On a host whose data disk has `nofail`, a plain reboot lost what a program saved at its stop.

**Cause.** systemd does not order such a mount before the unit that stops the programs. The program had no file open there, so the unmount succeeded, and reached the program's own mounts.

**Fix.** The supervisor holds each folder that a program writes to open until the program has ended, so the unmount fails. That covers `run.data`, homes and writable mounts, under any init system. A drop-in with `RequiresMountsFor` was the other option. It needs the agent to write units and reload systemd, and was not built.

**Cost.** systemd logs a failed unmount, and unmounts the disk at the very end. An operator must drain a host before unmounting such a disk. A disk that hangs off a service which stops early, such as a FUSE daemon's, is not covered, and nor is the moment between two supervisors.

**Test.** `TestTheDiskOfAProgramsDataCannotBeUnmountedUntilItHasEnded`, and the script OT12 under a real systemd.
