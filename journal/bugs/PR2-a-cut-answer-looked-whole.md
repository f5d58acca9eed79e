# PR2. A cut answer looked whole to an HTTP/1.0 client

**Found by** a tester (a model), in "reports".

**How it showed.** The program died in a chunked answer, and the client read half of it and an orderly end.

**Cause.** `net/http` aborts an answer by closing in order.

**Fix.** The socket is set to reset at its close until the answer is whole. That also covers the death of the supervisor, so the `tcp` front now does the same.

**Cost.** Two more system calls for each side of such a connection. They were not timed.

**Test.** `TestTheHTTPFrontResetsAClientThatCouldTakeACutAnswerForAWholeOne` in internal/host/proxy.
