# CN123. The `http` front held back the start of an answer

**Found by** a tester (a model) of the fronts and containers.

**How it showed.** A status and a first part waited 8 s for the rest.

**Cause.** Answers of known length were never flushed.

**Fix.** A plain GET is flushed before the front waits for the program, and any other answer after 50 ms.

**Cost.** One more write for an answer that comes in parts. It was not timed.

**Test.** `TestTheStartOfAnAnswerDoesNotWaitForItsEnd` in internal/host/proxy.
