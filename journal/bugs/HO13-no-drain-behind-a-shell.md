# HO13. A container without data got no drain behind a shell

**Found by** a tester (a model), in "hosts".

**How it showed.** The shell died of the signal, and its worker was killed in mid-job.

**Cause.** The init outlasted the command only if there was data, and the kernel kills a container with its init.

**Fix.** A container's init now only reports the command's end at once, and stays until the container is empty. The supervisor signals, waits and kills as it does outside a container. One that has adopted the container sees the end in `/proc`, where the init closes a file.

**Cost.** An adopted container is polled ten times a second. After a rollback of the agent to 0.3.0, a running container whose command crashes and leaves helpers is noticed only by its health check.

**Test.** `TestContainers` in examples, in the case "every process of a container finishes saving".
