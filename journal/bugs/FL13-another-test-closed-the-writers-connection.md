# FL13. Another test could close the connection of a test's writer

**Found by** a developer (a model), who looked for FL11's mistake elsewhere. CI has not met it.

**How it showed.** While a server was closed in the same process every 5 ms, `TestStatefulDaemons/Prometheus_loses_no_sample` failed with "a write failed: ... transport connection broken: http: CloseIdleConnections called".

**Cause.** The test was wrong, as in FL11. Its writer makes hundreds of requests through Go's default transport, and their answers have no body. Three tests of secrets run beside it, and each closes an `httptest.Server`.

**Fix.** The writer has its own transport, and passed two runs of two under the same closing. It still needs every write to succeed. The visitors in the shared dashboard's tests have their own too, though none was seen to fail.
The tests of the proxy that use the default transport run beside no other, and webhooks are sent by other processes.

**Cost.** None.
