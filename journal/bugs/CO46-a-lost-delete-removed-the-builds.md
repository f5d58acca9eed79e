# CO46: A `delete` that was lost had removed the builds

**Found by** a tester (a model), in "core".

**How it showed.** A bare majority that could not call the stores took a `delete`, and never confirmed it. One lost disk undid it, and the service had no builds left to go back to.

**Cause.** The stores were sent the catalogue of the committed state.

**Fix.** The catalogue is held back while any deletion is not durable. To hold back every catalogue would let an upload arrive before the stores know of its build.

**Cost.** Stores hear of other builds one round trip later during a deletion.

**Test.** `TestStoresHearOfADeletionOnlyOnceItIsDurable`.
