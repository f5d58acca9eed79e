# HO82. A POST could run many times

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** A program acted on an HTTP/2 request, and then reset it with PROTOCOL_ERROR. It got the request again.

**Cause.** The fix of CN117 let the transport repeat a body, and that also does so after this reset.

**Fix.** No body is sent again if the program has reset any stream in that way since the request began. The front reads that from the frames: `HTTP2Config.CountError` was tried first, but a transport never calls it. A request without a body was repeated in 0.3.0 too, 10,887 times in 20 s. It is now given up when the transport asks for its next connection.

**Cost.** None.

**Test.** `TestARequestThatTheProgramMayHaveTakenIsNotSentAgain` in internal/host/proxy.
