# CN206. A failing job shipped if a trap stopped a server

**Found by** a tester (a model), in "connectors-6".

**How it showed.** Two jobs outlived the trap that killed a server. The second failed while the first was awaited, and the commit shipped.

**Cause.** A job that had ended by its turn was taken to have been stopped by the trap.

**Fix.** The jobs that have outlived the trap are listed first, and each is then judged by its status.

**What is left.** A job that fails during the trap, or within 0.2 s for each job after it, is still taken to have been stopped by it. So is one that ends later by SIGKILL or SIGTERM, as under `timeout -s KILL`, which is the script's `CASE=killed`. A server that a trap has asked to stop ends in those ways too. `knownbugs/run K10` shows the second.

**Cost.** None.

**Test.** `script.TestAJobThatEndsWhileAnotherIsAwaitedIsJudgedToo`
