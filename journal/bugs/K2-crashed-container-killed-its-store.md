# K2. A crashed container's store was killed after a drain that nobody stated

**Found by** a model that read the journal, and shown by a tester (a model) in "hosts".

**How it showed.** A store that needed 36 s was killed after 30, and no kill was shown.

**Cause.** The init gave up after one drain, since only its exit told the supervisor of the crash.

**Fix.** A container's init now only reports the command's end at once, and stays until the container is empty. The supervisor signals, waits and kills as it does outside a container. One that has adopted the container sees the end in `/proc`, where the init closes a file.

**Cost.** That of [HO13](HO13-no-drain-behind-a-shell.md).

**Test.** `TestContainers` in examples, in the case "every process of a container finishes saving".
