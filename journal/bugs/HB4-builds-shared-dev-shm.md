# HB3, HB4, HB7: Builds in memory shared `/dev/shm` with everybody

**Found by** a tester (a model).

**How it showed.** Builds filled `/dev/shm`, so programs that use it could not start (HB4). After a remount with `noexec` no build could run (HB7). After a clean-up the agent made its folder again, open to all (HB3).

**Cause.** The folder was a plain one in `/dev/shm`, and was checked only when it was made.

**Fix.** A root agent mounts a memory file system of its own there, unless `--build-memory-dir` names another place. Builds in memory are also off by default again. See [verified-folders](../verified-folders.md).

**Cost.** One mount for each agent, which `fleetwave drain` removes.

**Test.** `TestBuildMemoryTakesNoRoomFromPrograms`, and the scripts, which now pass `--build-memory auto`.

**Still open.** A clean-up that descends into the mount deletes the files of a running program, which goes on counting as healthy (the first case of HB3's script).
