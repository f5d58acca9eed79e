# HO32. A crashed container with data counted as healthy

**Found by** a tester (a model), in "hosts".

**How it showed.** Its command exited after 0.3 s, a helper took 25 s to stop, and the rollout succeeded.

**Cause.** The supervisor learnt of a crash only once the container was empty.

**Fix.** A container's init now only reports the command's end at once, and stays until the container is empty. The supervisor signals, waits and kills as it does outside a container. One that has adopted the container sees the end in `/proc`, where the init closes a file.

**Cost.** That of [HO13](HO13-no-drain-behind-a-shell.md).

**Test.** `TestContainers` in examples, in the case "every process of a container finishes saving".
