# HO15. A crashed container's processes got the stop signal twice

**Found by** a tester (a model), in "hosts".

**How it showed.** The second signal made the store exit without saving.

**Cause.** The init signalled them without the supervisor's knowledge.

**Fix.** A container's init now only reports the command's end at once, and stays until the container is empty. The supervisor signals, waits and kills as it does outside a container. One that has adopted the container sees the end in `/proc`, where the init closes a file.

**Cost.** That of [HO13](HO13-no-drain-behind-a-shell.md).

**Test.** `TestContainers` in examples, in the case "every process of a container finishes saving".
