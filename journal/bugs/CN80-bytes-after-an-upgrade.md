# CN80. The `http` front dropped bytes that followed an Upgrade request

**Found by** a tester (a model), in "connectors".

**How it showed.** The program got the stream without its beginning.

**Cause.** ReverseProxy copies from the bare connection, and not from the server's buffer.

**Fix.** The connection that it is given reads that buffer first.

**Cost.** None.

**Test.** `TestBytesThatFollowAnUpgradeRequestReachTheProgram` in internal/host/proxy.
